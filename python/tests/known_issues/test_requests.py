"""Valid requests that must be served, and invalid ones that must be refused."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import stagedex
import trustme
import urllib3
from cluster import is_listening

from . import mark_known_issue
from .harness import IMPORT_PREFIX, create_products, encode_parquet, wait_for


def mark_refusal(reason):
    return mark_known_issue(reason, strict=True, raises=stagedex.InvalidInputError)


@mark_known_issue("P7: omitted vectors count against the limit of decoded input", strict=True)
def test_update_of_one_small_column_beside_embeddings_is_accepted(node):
    node.create_table(create_products(0, 10, 4096))
    rows = pa.table({"id": np.arange(200_000), "title": ["a"] * 200_000})
    assert node.send_post("update", encode_parquet(rows)).status == 200


@mark_refusal("P7: an omitted struct does not count as an omission of its fields")
def test_update_may_repeat_a_key_with_a_further_field(table):
    table.add([{"id": 1, "price": 1, "size": {"width": 1, "height": 2}}])
    table.update([{"id": 1, "price": 2}, {"id": 1, "price": 3, "size": {"width": 5}}])
    rows = table.search().select("price", "size").to_list()
    assert rows == [{"id": 1, "price": 3, "size": {"width": 5, "height": 2}}]


@mark_refusal("P7: a typed array of nulls does not widen a column")
def test_column_of_nulls_accepts_typed_nulls(table):
    table.add([{"id": 1, "stock": None}])
    assert table.add(pa.table({"id": [2], "stock": pa.nulls(1, pa.int64())}))["row_count"] == 1


@mark_refusal("P7: an imported column of nulls is a string column")
def test_imported_column_of_nulls_widens(testbed, node):
    testbed.write_object(
        "incoming/a.parquet", encode_parquet(pa.table({"id": [1], "stock": [None]}))
    )
    table = node.create_table()
    table.import_parquet(IMPORT_PREFIX).wait()
    table.add(pa.table({"id": [2], "stock": [5]}))
    assert table.search().select("stock").to_arrow()["stock"].to_pylist() == [None, 5]


@mark_refusal("P7: filters have no domain for Decimal256")
def test_decimal256_column_can_be_compared(table):
    prices = pa.array([Decimal("1.50"), Decimal("2.50")], pa.decimal256(20, 2))
    table.add(pa.table({"id": [1, 2], "price": prices}))
    assert table.search().where("price > 2").to_list() == [{"id": 2}]


@mark_refusal("P7: keywords in a list count as operators")
def test_filter_may_list_5000_typed_dates(table):
    table.add([{"id": 1, "day": "2024-01-01"}])
    dates = ", ".join(["DATE '2024-01-01'"] * 5000)
    assert table.search().where(f"day IN ({dates})").to_list() == [{"id": 1}]


@mark_refusal("P7: each operand in parentheses counts as two of the 64 levels")
def test_filter_may_nest_40_levels(table):
    table.add([{"id": 1}])
    predicate = "id = 1"
    for level in range(40):
        predicate = f"id = 1 {'AND' if level % 2 else 'OR'} ({predicate})"
    assert table.search().where(predicate).to_list() == [{"id": 1}]


@mark_known_issue("P7: only an http:// origin counts as the node's own", strict=True)
def test_tls_node_without_an_api_key_accepts_its_own_origin(testbed):
    authority, directory = trustme.CA(), testbed.directory
    certificate = authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(directory / "ca.pem")
    certificate.private_key_pem.write_to_path(directory / "node.key")
    certificate.cert_chain_pems[0].write_to_path(directory / "node.pem")
    flags = [f"--tls-ca={directory}/ca.pem", f"--tls-key={directory}/node.key"]
    flags.append(f"--tls-certificate={directory}/node.pem")
    node = testbed.start_query_node(*flags, must_be_ready=False)
    wait_for("the node", lambda: is_listening(node.port))
    origin = f"https://127.0.0.1:{node.port}"
    with urllib3.PoolManager(ca_certs=str(directory / "ca.pem")) as pool:
        assert pool.request("GET", f"{origin}/v1/tables", headers={"Origin": origin}).status == 200


def test_column_with_an_unknown_field_is_refused(node):
    node.create_table([{"id": 1}])
    column = {"name": "stock", "type": "Int64", "default": 0}
    assert node.send_post("columns", column).status == 400
    schema = [{"name": "id", "type": "Int64"}, column]
    assert node.send_post("/v1/tables", {"name": "other", "schema": schema}).status == 400


def test_write_without_a_declared_body_refuses_one(node):
    table = node.create_table([{"id": 1}])
    for method, path, body in [
        ("DELETE", "", {"dry_run": True}),
        ("DELETE", "indexes/missing", {"dry_run": True}),
        ("POST", "transactions", {"rows": [{"id": 2}] * 200}),
    ]:
        assert node.send_request(method, path, body).status == 400
    assert table.count_rows() == 1
    assert node.send_request("DELETE", "", {}).status == 204


@mark_known_issue("L18: the first part of a first append decides on a vector", strict=True)
def test_later_part_of_a_first_add_keeps_its_doubles(node, monkeypatch):
    monkeypatch.setattr(stagedex._upload, "PART_BYTES", 800)
    table, lists = node.create_table(), [[0.0] * 128, [1700000000.123] * 128]
    rows = [pa.table({"id": [key], "times": [times]}) for key, times in enumerate(lists)]
    table.add(pa.concat_tables(rows))
    assert table.search().where("id = 1").select("times").to_list()[0]["times"] == lists[1]


def test_route_without_parameters_refuses_a_query_string(node):
    table = node.create_table([{"id": 1}])
    for route, body in [
        ("delete?dry_run=true", {"filter": "id = 1"}),
        ("restore?indexes_only=true", {"version": 1}),
        ("query?version=1", {}),
    ]:
        assert node.send_post(route, body).status == 400
    path = f"/v1/tables/{table.name}?version=1"
    assert node.send_request("DELETE", path).status == 400
    assert node.send_request("GET", path).status == 200
    assert table.count_rows() == 1
