"""Runs the examples of the pages in PAGE_NAMES."""

import re

from harness import API_KEY, REPOSITORY

PAGE_NAMES = ["python.md", "nightly-rebuild.md", "storefront.md"]


def test_examples_run_and_duckdb_omits_deleted_rows(cluster, monkeypatch):
    monkeypatch.setenv("STAGEDEX_URL", ",".join(cluster.list_urls()))
    monkeypatch.setenv("STAGEDEX_API_KEY", API_KEY)
    for name, value in cluster.get_store_environment().items():
        monkeypatch.setenv(name, value)
    pages = [(REPOSITORY / "docs" / name).read_text() for name in PAGE_NAMES]
    variables = {}
    for example in re.findall(r"```python\n(.*?)```", "".join(pages), re.DOTALL):
        exec(example, variables)  # noqa: S102

    table = variables["database"].create_table("exported")
    read_version = variables["read_version"]
    for start in (0, 1000, 2000):
        keys = range(start, start + 1000)
        version = table.add({"id": i, "title": "old", "vector": [i, 1]} for i in keys)["version"]
    assert read_version(table).to_arrow_table().num_rows == 3000
    table.delete("id BETWEEN 10 AND 500 OR id = 1999")
    table.upsert([{"id": 1, "title": "new", "vector": [0, 0]}])
    rows = read_version(table).order("id").to_arrow_table().to_pylist()
    assert len(rows) == 2508
    assert rows == table.search().select("title", "vector").limit(3000).to_list()
    assert read_version(table, version).to_arrow_table().num_rows == 3000
