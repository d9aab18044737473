"""Open bugs that refuse an ordinary write."""

import json
import subprocess

import pandas as pd
import pyarrow as pa
from stagedex import InvalidInputError

from . import mark_known_issue

OPTIONS = {"strict": True, "raises": InvalidInputError}


@mark_known_issue("P103: the column that a first add creates refuses its repeat", **OPTIONS)
def test_first_add_of_a_filtered_frame_can_be_repeated(table):
    frame = pd.DataFrame({"id": range(5), "price": [3, 2, None, 1, 4]}).dropna()
    assert table.add(frame, idempotency_key="load") == table.add(frame, idempotency_key="load")


@mark_known_issue("P103: pandas gives a column without values the dtype float64", **OPTIONS)
def test_column_that_is_empty_in_the_first_frame_takes_text(table):
    table.add(pd.DataFrame({"id": [1], "note": [float("nan")]}))
    table.add(pd.DataFrame({"id": [2], "note": ["fragile"]}))
    assert [row["note"] for row in table.search().select("note").to_list()] == [None, "fragile"]


@mark_known_issue("P103: a retired column of nulls is still required", **OPTIONS)
def test_append_may_omit_a_column_that_has_only_nulls(table):
    table.add(pa.table({"id": [1], "embedding": [[1.0, 2.0]]}))
    table.update([{"id": 1, "embedding": None}])
    assert table.add(pa.table({"id": [2]}))["row_count"] == 1


@mark_known_issue(
    "P111: each file infers a struct that exceeds example_row",
    strict=True,
    raises=subprocess.CalledProcessError,
)
def test_later_file_may_omit_fields_of_a_struct_that_exceeds_the_url(cluster, table, tmp_path):
    attributes = {f"{index:a>100}": "v" for index in range(900)}
    for key, value in enumerate([None, attributes, dict([*attributes.items()][:1])]):
        (tmp_path / f"{key}.json").write_text(json.dumps({"id": key, "attributes": value}))
    cluster.run_command("append", table.name, tmp_path)
    assert table.count_rows() == 3
