"""Deletes that a replacement resolves after a column of their filter has widened."""

import pyarrow as pa
import pytest
from stagedex import BuildError

DATES = [None, "", "2024-01-05", "2024-01-06"]
TIMESTAMP = "2024-01-06T01:00:00Z"


def start_replacement(table, write_source, values, delete_filter, later_value):
    """Export the table, delete, upsert `later_value`, and import the export."""
    rows = [{"id": key, "revision": 1, "value": value} for key, value in enumerate(values)]
    since_version = table.add(rows)["version"]
    source = write_source(pa.Table.from_pylist(rows))
    table.delete(delete_filter)
    table.upsert([{"id": 100, "revision": 2, "value": later_value}])
    options = {"mode": "replace", "since_version": since_version, "if_greater": "revision"}
    return table.import_parquet(source, **options), since_version + 1


def read_keys(table):
    rows = table.search().consistency("strong").select("id").limit(100).to_list()
    return sorted(row["id"] for row in rows)


@pytest.mark.parametrize(
    ("values", "delete_filter", "later_value"),
    [
        (DATES, "value IS NULL", TIMESTAMP),
        (DATES, "id IN (0, 1) AND value IS NULL", TIMESTAMP),
        (DATES, "id = 0 OR value LIKE '2023%'", TIMESTAMP),
        (DATES, "id = 0 OR value < '2024-01-01'", "other text"),
        ([None] * 4, "id = 0 OR value = 'x'", 7),
        ([0, 1, 2, 3], "value <= 0.99999999999999999999", 0.25),
    ],
)
def test_filter_that_changed_its_meaning_is_a_conflict(
    table, write_source, values, delete_filter, later_value
):
    job, version = start_replacement(table, write_source, values, delete_filter, later_value)
    message = f'version {version} deleted by the filter .* column "value"'
    with pytest.raises(BuildError, match=message) as failure:
        job.wait()
    assert failure.value.status["state"] == "conflict"
    assert read_keys(table) == [1, 2, 3, 100]


@pytest.mark.parametrize(
    ("values", "delete_filter", "later_value"),
    [
        (DATES, "value IS NULL", "2024-01-07"),
        (DATES, "value IS NULL", "other text"),
        (DATES, "id < 1", TIMESTAMP),
        ([None] * 4, "id < 1 AND value IS NULL", 7),
        ([0, 1, 2, 3], "value < 0.5", 0.25),
        ([0, 2, 3, 4], "value = id", 0.25),
    ],
)
def test_filter_that_kept_its_meaning_is_resolved(
    table, write_source, values, delete_filter, later_value
):
    job, _ = start_replacement(table, write_source, values, delete_filter, later_value)
    assert job.wait()["state"] == "committed"
    assert read_keys(table) == [1, 2, 3, 100]
