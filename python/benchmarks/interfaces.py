"""The same operations on one table through Python, the command line and plain HTTP.

Each operation returns a function that gives its row count, so that checking it is not timed.
"""

import http.client
import json
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
import stagedex
from harness import API_KEY, EXECUTABLE

RowCounter = Callable[[], int]

INDEXES = (
    stagedex.VectorIndex("embedding"),
    stagedex.TextIndex(["title", "body"]),
    stagedex.ScalarIndex("category"),
)
JSON = "application/json"
MEDIA_TYPES = {
    ".parquet": "application/vnd.apache.parquet",
    ".arrows": "application/vnd.apache.arrow.stream",
    ".jsonl": "application/x-ndjson",
}


@dataclass
class PythonInterface:
    table: stagedex.Table

    def add_rows(self, rows: Any) -> RowCounter:
        result = self.table.add(rows)
        return lambda: result["row_count"]

    def write_file(self, operation: str, path: Path) -> RowCounter:
        write = getattr(self.table, "add" if operation == "append" else operation)
        if path.suffix == ".parquet":
            result = write(pq.read_table(path))
        else:
            result = write(pa.ipc.open_stream(pa.memory_map(str(path))))
        return lambda: result["row_count"]

    def import_objects(self, source: str) -> RowCounter:
        status = self.table.import_parquet(source).wait(progress=False)
        return lambda: status["row_count"] or 0

    def delete_rows(self, predicate: str) -> RowCounter:
        result = self.table.delete(predicate)
        return lambda: result["row_count"]

    def build_indexes(self) -> RowCounter:
        self.table.create_index(*INDEXES).wait(progress=False)
        return lambda: count_indexed_rows(self.table)

    def purge_rows(self) -> RowCounter:
        self.table.rebuild_indexes(purge=True).wait(progress=False)
        return lambda: count_indexed_rows(self.table)

    def add_column(self, name: str, column_type: str) -> RowCounter:
        self.table.add_column(name, column_type)
        return self.table.count_rows

    def drop_index(self, name: str) -> RowCounter:
        self.table.drop_index(name)
        return self.table.count_rows

    def restore_indexes(self, version: int) -> RowCounter:
        self.table.restore(version, indexes_only=True)
        return lambda: count_indexed_rows(self.table)

    def verify_table(self) -> RowCounter:
        result = self.table.verify()
        return lambda: result["ok"] * self.table.count_rows()

    def run_query(self, fields: dict[str, Any], is_other_format: bool) -> RowCounter:
        """Return Arrow, or with `is_other_format` dicts."""
        query: Any = self.table.search()
        for name, value in fields.items():
            if name == "text_index":
                query = query.text(fields["text"], index=value)
                continue
            method = getattr(query, {"filter": "where", "columns": "select"}.get(name, name))
            query = method() if value is True else method(value)
        rows = query.to_list() if is_other_format else query.to_arrow()
        return lambda: len(rows)


@dataclass
class CommandInterface:
    table: stagedex.Table
    url: str

    def run_command(self, command: str, *arguments: str) -> bytes:
        environment = {"STAGEDEX_URL": self.url, "STAGEDEX_API_KEY": API_KEY}
        words = [EXECUTABLE, *command.split(), self.table.name, *arguments]
        return subprocess.check_output(words, env=environment)

    def run_write(self, command: str, argument: str) -> RowCounter:
        output = self.run_command(command, argument, "--json")
        return lambda: json.loads(output)["row_count"]

    def write_file(self, operation: str, path: Path) -> RowCounter:
        return self.run_write(operation, str(path))

    def import_objects(self, source: str) -> RowCounter:
        return self.run_write("append", source)

    def delete_rows(self, predicate: str) -> RowCounter:
        return self.run_write("delete", f"--filter={predicate}")

    def build_indexes(self) -> RowCounter:
        flags = ["--vector=embedding", "--text=title,body", "--scalar=category"]
        self.run_command("build", *flags, "--json")
        return lambda: count_indexed_rows(self.table)

    def purge_rows(self) -> RowCounter:
        self.run_command("build", "--purge", "--json")
        return lambda: count_indexed_rows(self.table)

    def add_column(self, name: str, column_type: str) -> RowCounter:
        self.run_command("table add-column", f"{name}={column_type}")
        return self.table.count_rows

    def drop_index(self, name: str) -> RowCounter:
        self.run_command("table drop-index", name)
        return self.table.count_rows

    def restore_indexes(self, version: int) -> RowCounter:
        self.run_command("table restore", f"--version={version}", "--indexes-only")
        return lambda: count_indexed_rows(self.table)

    def verify_table(self) -> RowCounter:
        self.run_command("verify")
        return self.table.count_rows

    def run_query(self, fields: dict[str, Any], is_other_format: bool) -> RowCounter:
        """Print JSON, or with `is_other_format` aligned text."""
        flags = ["--consistency=bounded"]
        for name, value in fields.items():
            text = ",".join(map(str, value)) if isinstance(value, list) else value
            flag = "--" + name.replace("_", "-")
            flags.append(flag if value is True else f"{flag}={text}")
        if is_other_format:
            output = self.run_command("query", *flags)
            return lambda: int(output.splitlines()[-1].split()[0].replace(b",", b""))
        output = self.run_command("query", *flags, "--json")
        return lambda: len(json.loads(output)["rows"])


class HttpInterface:
    """The floor of the other two: it sends encoded files and decodes no rows."""

    def __init__(self, table: stagedex.Table, url: str) -> None:
        self.table = table
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc, blocksize=1 << 20)

    def send_request(
        self, route: str, body: Any = None, method: str = "POST", **headers: str
    ) -> bytes:
        headers = {"Content-Type": JSON, "Authorization": f"Bearer {API_KEY}", **headers}
        path = f"/v1/tables/{self.table.name}/{route}"
        body = json.dumps(body) if isinstance(body, dict) else body
        self.connection.request(method, path, body, headers)
        response = self.connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise RuntimeError(f"{path} failed: {content!r}")
        return content

    def run_build(self, route: str, request: dict[str, Any]) -> Any:
        status = json.loads(self.send_request(route, request))
        while status["state"] == "running":
            route = f"builds/{status['build_id']}?wait_ms=20000"
            status = json.loads(self.send_request(route, method="GET"))
        return status

    def write_file(self, operation: str, path: Path) -> RowCounter:
        size_bytes = path.stat().st_size
        headers = {"Content-Type": MEDIA_TYPES[path.suffix], "Content-Length": str(size_bytes)}
        with path.open("rb") as file:
            content = self.send_request(operation, file, **headers)
        return lambda: json.loads(content)["row_count"]

    def import_objects(self, source: str) -> RowCounter:
        status = self.run_build("imports", {"source": source})
        return lambda: status["row_count"]

    def delete_rows(self, predicate: str) -> RowCounter:
        content = self.send_request("delete", {"filter": predicate})
        return lambda: json.loads(content)["row_count"]

    def build_indexes(self) -> RowCounter:
        self.run_build("builds", {"indexes": [index.to_dict() for index in INDEXES]})
        return lambda: count_indexed_rows(self.table)

    def purge_rows(self) -> RowCounter:
        self.run_build("builds", {"purge": True})
        return lambda: count_indexed_rows(self.table)

    def add_column(self, name: str, column_type: str) -> RowCounter:
        self.send_request("columns", {"name": name, "type": column_type})
        return self.table.count_rows

    def drop_index(self, name: str) -> RowCounter:
        self.send_request(f"indexes/{name}", method="DELETE")
        return self.table.count_rows

    def restore_indexes(self, version: int) -> RowCounter:
        self.send_request("restore", {"version": version, "indexes_only": True})
        return lambda: count_indexed_rows(self.table)

    def verify_table(self) -> RowCounter:
        content = self.send_request("verify", {})
        return lambda: json.loads(content)["ok"] * self.table.count_rows()

    def run_query(self, fields: dict[str, Any], is_other_format: bool) -> RowCounter:
        """Receive JSON, or with `is_other_format` Arrow."""
        if is_other_format:
            content = self.send_request("query", fields, Accept=MEDIA_TYPES[".arrows"])
            return lambda: len(pa.ipc.open_stream(content).read_all())
        content = self.send_request("query", fields)
        return lambda: content.count(b'{"id":')


def count_indexed_rows(table: stagedex.Table) -> int:
    """Return the number of rows that every index covers."""
    indexes = table.describe()["indexes"]
    return min((index["indexed_row_count"] for index in indexes), default=0)
