"""Compares requests, groups, upserting imports and `replace` with one model, on repeated keys."""

import itertools
import random
from collections import Counter
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import pytest
from harness import IMPORT_PREFIX, run_concurrently
from harness.data import encode_parquet
from stagedex import InvalidInputError, ScalarIndex, TextIndex

from .key_model import RefusedWriteError, TableModel, check_omitted_values, get_greatest, select_key

KEY_COUNT, NIGHT_COUNT = 12, 12


@dataclass
class Write:
    # Returns the response, or None if the write is refused.
    send: Any
    # Returns the model's `row_count`.
    apply: Any
    omits_columns: bool = False


class Scenario:
    def __init__(self, testbed, seed):
        self.testbed, self.generator, self.model = testbed, random.Random(seed), TableModel()
        self.node = testbed.start_coordinator(store_proxy=True)
        testbed.start_worker()
        testbed.start_query_node()
        # Writes queue behind a slow commit, and form groups.
        self.node.store_proxy.delay_requests(0.005, "PUT", "/heads/")
        self.serials, self.clock, self.added_columns = itertools.count(), 3, []
        self.model.append_rows(self.create_rows(2 * KEY_COUNT))
        indexes = [TextIndex("tag"), ScalarIndex("revision")]
        self.table = self.node.create_table(self.model.rows, *indexes, auto_index=seed % 2 == 0)
        self.snapshots, self.counts, self.lowers_values = [], Counter(), True

    def create_row(self, key, revision, columns):
        tag, color = f"item tag{next(self.serials)}", self.generator.randrange(6)
        row = {"id": key, "revision": revision, "tag": tag, "color": color}
        return row | {name: self.generator.choice([None, 1]) for name in columns}

    def create_rows(self, row_count, columns=()):
        keys = self.generator.choices(range(KEY_COUNT), k=row_count)
        revisions = [self.clock + self.generator.randrange(-3, 2) for _ in keys]
        return [self.create_row(*it, columns) for it in zip(keys, revisions, strict=True)]

    def choose_columns(self):
        return [] if self.generator.random() < 0.15 else self.added_columns

    def upload_source(self, rows):
        """Write `rows` as two objects, and return their prefix."""
        types = [(name, pa.string() if name == "tag" else pa.int64()) for name in rows[0]]
        name, middle = next(self.serials), len(rows) // 2
        for index, part in enumerate([rows[:middle], rows[middle:]]):
            content = encode_parquet(pa.Table.from_pylist(part, pa.schema(types)))
            self.testbed.write_object(f"incoming/{name}/{index}.parquet", content)
        return f"{IMPORT_PREFIX.rstrip('/')}/{name}/"

    def create_delete(self):
        key, color = self.generator.randrange(KEY_COUNT), self.generator.randrange(6)
        tag = self.generator.choice([*self.model.rows, {"tag": ""}])["tag"]
        text, is_match = self.generator.choice(
            [
                (f"id = {key}", lambda row: row["id"] == key),
                (f"tag = '{tag}'", lambda row: row["tag"] == tag),
                (
                    f"color = {color} AND id <= {key}",
                    lambda row: row["color"] == color and row["id"] <= key,
                ),
            ]
        )
        return Write(lambda: self.table.delete(text), lambda: self.model.delete_rows(is_match))

    def create_write(self):
        kinds = ["append", "upsert", "update", "delete", "import"]
        kind = self.generator.choices(kinds, [3, 4, 3, 5, 2])[0]
        if kind == "delete":
            return self.create_delete()
        self.clock += self.generator.randrange(2)
        columns, table, model = self.choose_columns(), self.table, self.model
        rows = self.create_rows(self.generator.randint(1, 8 if kind == "import" else 3), columns)
        if kind == "append":
            return Write(lambda: table.add(rows), lambda: model.append_rows(rows))
        if_greater = None if self.lowers_values and self.generator.random() < 0.4 else "revision"
        source = self.upload_source(rows) if kind == "import" else None

        def send_write():
            if source:
                job = table.import_parquet(source, mode="upsert", if_greater=if_greater)
                status = self.wait_for_end(job)
                if status["state"] == "committed":
                    assert status["row_count"] + status["discarded_row_count"] == len(rows)
                    return status | {"version": status["committed_version"], "sequence": 0}
                assert "lacks column" in status["error"]
                return None
            try:
                return getattr(table, kind)(rows, if_greater=if_greater)
            except InvalidInputError as error:
                assert "omits" in str(error)
                return None

        apply_rows = model.update_rows if kind == "update" else model.upsert_rows
        return Write(
            send_write, lambda: apply_rows(rows, if_greater), columns != self.added_columns
        )

    def run_writes(self, on_write):
        writes = [self.create_write() for _ in range(self.generator.choice([1, 1, 8]))]
        results = list(zip(run_concurrently(lambda it: it.send(), writes), writes, strict=True))
        assert all(result or write.omits_columns for result, write in results)
        results = sorted(
            (it for it in results if it[0]), key=lambda it: (it[0]["version"], it[0]["sequence"])
        )
        version = None
        for result, write in results:
            if result["version"] != version:
                version = result["version"]
                self.model.start_version()
            assert result["row_count"] == write.apply()
            self.counts["grouped"] += result["sequence"] > 0
            on_write()
        self.assert_rows(self.model.rows)

    def run_step(self, is_staged=False, on_write=lambda: None):
        choice = self.generator.random()
        if choice < 0.06 and len(self.added_columns) < 2:
            self.added_columns = [*self.added_columns, f"added{next(self.serials)}"]
            self.table.add_column(self.added_columns[-1], "Int64")
        elif 0.06 <= choice < 0.18 and not is_staged:
            self.table.rebuild_indexes(purge=True).wait()
        elif 0.18 <= choice < 0.2 and self.snapshots:
            version, rows, self.added_columns = self.generator.choice(self.snapshots)
            self.table.restore(version)
            self.model.restore_rows(rows)
        else:
            self.run_writes(on_write)

    def assert_rows(self, expected_rows, build_id=None):
        names = ["id", "revision", "tag", "color", *self.added_columns]
        expected = Counter(tuple(map(row.get, names)) for row in expected_rows)
        table = self.table
        for query in [table.search(), table.search("item"), table.search().where("revision > -9")]:
            query = query.staged_build(build_id) if build_id else query.consistency("strong")
            rows = query.select(*names).limit(1000).to_list()
            assert Counter(tuple(map(row.get, names)) for row in rows) == expected

    def create_export(self):
        """Return a source that lacks, changes and adds some of the table's rows."""
        columns, rows = (
            self.choose_columns(),
            self.generator.sample(self.model.rows, len(self.model.rows)),
        )
        exported = []
        for row in rows[self.generator.randrange(3) :]:
            change = self.generator.choice([0, 0, 0, 0, -1, 1, 4])
            new_row = self.create_row(row["id"], row["revision"] + change, columns)
            is_copy = self.generator.random() < 0.7 and row["tag"] not in {
                it["tag"] for it in exported
            }
            exported.append(new_row | {name: row[name] for name in ("tag", "color") if is_copy})
        return exported + self.create_rows(3, columns)

    def wait_for_end(self, job):
        status = self.node.wait_for_build(job)
        assert status["state"] != "running"
        return status

    def run_night(self, is_exact=False):
        """With `is_exact`, the source is a copy of the rows of `since_version`."""
        generator, model = self.generator, self.model
        model.export, self.lowers_values = None, True
        for _ in range(2):
            self.run_step()
        since_version = self.table.describe()["version"]
        self.snapshots.append((since_version, model.rows, self.added_columns))
        exact_rows = [dict.fromkeys(self.added_columns) | row for row in model.rows]
        model.start_export(exact_rows if is_exact else self.create_export())
        source, self.lowers_values = self.upload_source(model.export.rows), generator.random() < 0.1
        if_greater = "revision" if generator.random() < 0.8 else None
        for _ in range(generator.randrange(5 if if_greater else 2)):
            self.run_step()
        is_staged = generator.random() < 0.4
        options = {"since_version": since_version, "publish": "manual" if is_staged else "auto"}
        job = self.table.import_parquet(source, mode="replace", if_greater=if_greater, **options)
        status, allowed_errors = self.wait_for_end(job), self.list_allowed_errors(if_greater)

        def allow_errors():
            """A staged import may resolve any version, and so fail for a row that is deleted later."""
            allowed_errors.extend(self.list_allowed_errors(if_greater))

        for _ in range(2 if status["state"] == "staged" else 0):
            self.run_step(is_staged=True, on_write=allow_errors)
            allow_errors()
            if not allowed_errors and generator.random() < 0.5:
                self.assert_rows(model.resolve_export(if_greater), job.build_id)
        if status["state"] == "staged":
            self.node.send_post(f"builds/{job.build_id}/publish")
            status = self.wait_for_end(job)
        if status["state"] == "committed":
            if is_exact:
                # This holds whatever the model's rules for a key are.
                self.assert_rows(model.rows)
            self.check_commit(status, model.resolve_export(if_greater))
        else:
            assert any(text in status["error"] for text in allowed_errors), status["error"]
        self.counts[status["state"]] += 1
        self.assert_rows(model.rows)

    def list_allowed_errors(self, if_greater):
        export, errors = self.model.export, []
        if self.model.resolve_export(if_greater) is None or export.has_unraised_write:
            errors.append("import a source that reflects it")
        if export.is_restored:
            errors += ["restored", "column"]
        try:
            check_omitted_values(self.model.rows, export.rows[0])
        except RefusedWriteError:
            errors.append("lacks column")
        return errors

    def check_commit(self, status, expected_rows):
        model = self.model
        assert expected_rows is not None, "the import must end in a conflict"
        kept_ids = set(map(id, expected_rows))
        check_omitted_values(
            [it for it in model.rows if id(it) not in kept_ids], model.export.rows[0]
        )
        discarded_count = sum(id(row) not in kept_ids for row in model.export.rows)
        model.rows = expected_rows
        self.assert_rows(expected_rows)
        assert (status["row_count"], status["discarded_row_count"]) == (
            len(expected_rows),
            discarded_count,
        )


@pytest.mark.parametrize("seed", range(6))
def test_all_ways_of_writing_equal_the_model(testbed, seed):
    scenario = Scenario(testbed, seed)
    for _ in range(NIGHT_COUNT):
        scenario.run_night()
    assert scenario.table.verify()["ok"]
    assert scenario.counts["committed"] > 0
    assert scenario.counts["grouped"] > 0


@pytest.mark.parametrize("seed", range(4))
def test_replace_with_an_exact_export_changes_no_row(testbed, seed):
    scenario = Scenario(testbed, seed)
    for _ in range(NIGHT_COUNT):
        scenario.run_night(is_exact=True)
    assert scenario.counts["committed"] > 0


@pytest.mark.parametrize("seed", range(2))
def test_replace_lowers_no_key_after_deletes_by_filter(testbed, seed):
    """Each filter matches rows of many keys: in the table, in the source or in both."""
    scenario = Scenario(testbed, seed)
    generator, model, table, keys = scenario.generator, scenario.model, scenario.table, range(200)

    def create_rows():
        row_keys = generator.choices(keys, k=3 * len(keys))
        return [scenario.create_row(key, generator.randrange(8), ()) for key in row_keys]

    def delete_color(color):
        table.delete(f"color = {color}")
        model.delete_rows(lambda row: row["color"] == color)

    rows = create_rows()
    model.append_rows(rows)
    options = {"since_version": table.add(rows)["version"], "publish": "manual"}
    model.start_export(create_rows())
    source = scenario.upload_source(model.export.rows)
    delete_color(0)
    job = table.import_parquet(source, mode="replace", if_greater="revision", **options)
    job.wait()
    scenario.assert_rows(model.resolve_export("revision"), job.build_id)
    delete_color(1)
    stored_rows = model.rows
    scenario.check_commit(job.publish(), model.resolve_export("revision"))
    # This holds whatever the model's rules for a key are.
    for key in {row["id"] for row in stored_rows} & {row["id"] for row in model.rows}:
        before, after = (get_greatest(select_key(it, key)) for it in (stored_rows, model.rows))
        assert after >= before


def test_model_keeps_all_rows_after_an_exact_export():
    generator, tags = random.Random(0), itertools.count()

    def create_row():
        return {"id": 1, "revision": generator.randrange(8), "tag": next(tags)}

    for _ in range(20_000):
        model = TableModel()
        model.append_rows([create_row() for _ in range(generator.randrange(4))])
        model.start_export(list(model.rows))
        for kind in generator.choices(["append", "upsert", "update", "delete"], k=4):
            model.start_version()
            if kind == "append":
                model.append_rows([create_row()])
            elif kind == "delete":
                tag = generator.choice([*model.rows, *model.export.rows, create_row()])["tag"]
                model.delete_rows(lambda row, tag=tag: row["tag"] == tag)
            else:
                getattr(model, f"{kind}_rows")([create_row()], "revision")
        rows = model.resolve_export("revision")
        assert rows is None or sorted(map(str, rows)) == sorted(map(str, model.rows))
