"""Valid requests that must be served, and invalid ones that must be refused."""

import operator
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
import stagedex
import trustme
import urllib3
from harness import IMPORT_PREFIX, create_products, encode_parquet, is_listening, wait_for


def test_update_of_one_small_column_beside_embeddings_is_accepted(node):
    node.create_table(create_products(0, 10, 4096))
    rows = pa.table({"id": np.arange(200_000), "title": ["a"] * 200_000})
    assert node.send_post("update", encode_parquet(rows)).status == 200


def test_update_may_repeat_a_key_with_a_further_field(table):
    table.add([{"id": 1, "price": 1, "size": {"width": 1, "height": 2}}])
    table.update([{"id": 1, "price": 2}, {"id": 1, "price": 3, "size": {"width": 5}}])
    rows = table.search().select("price", "size").to_list()
    assert rows == [{"id": 1, "price": 3, "size": {"width": 5, "height": 2}}]


def test_column_of_nulls_accepts_typed_nulls(table):
    table.add([{"id": 1, "stock": None}])
    assert table.add(pa.table({"id": [2], "stock": pa.nulls(1, pa.int64())}))["row_count"] == 1
    table.add([{"id": 3, "stock": "many"}])
    with pytest.raises(stagedex.InvalidInputError, match="the type is Int64"):
        table.add(pa.table({"id": [4, 5], "stock": [None, 1]}))


def test_imported_column_of_nulls_widens(testbed, node):
    testbed.write_object(
        "incoming/a.parquet", encode_parquet(pa.table({"id": [1], "stock": [None]}))
    )
    table = node.create_table()
    table.import_parquet(IMPORT_PREFIX).wait()
    table.add(pa.table({"id": [2], "stock": [5]}))
    assert table.search().select("stock").to_arrow()["stock"].to_pylist() == [None, 5]


@pytest.mark.parametrize("null_object_count", [1, 9])
@pytest.mark.parametrize("value", [5, "five"])
def test_later_object_of_a_first_import_types_a_column(testbed, node, null_object_count, value):
    values = [None] * null_object_count + [value]
    for key, stock in enumerate(values):
        rows = pa.table({"id": [key], "stock": [stock]})
        testbed.write_object(f"incoming/{key}.parquet", encode_parquet(rows))
    table = node.create_table()
    table.import_parquet(IMPORT_PREFIX).wait()
    with pytest.raises(stagedex.InvalidInputError):
        table.add(pa.table({"id": [99], "stock": [True]}))
    assert table.search().select("stock").to_arrow()["stock"].to_pylist() == values


@pytest.mark.parametrize("has_index", [False, True])
def test_decimals_of_76_digits_compare_exactly(table, has_index):
    texts = [f"-{'9' * 38}.5", "-2", "0", f"0.{'0' * 37}1", "2.5", f"{'9' * 38}.{'9' * 38}"]
    prices = pa.array([*map(Decimal, texts), None], pa.decimal256(76, 38))
    table.add(pa.table({"id": range(7), "price": prices, "title": ["item"] * 7}))
    if has_index:
        table.create_index(stagedex.ScalarIndex("price"), stagedex.TextIndex("title")).wait()
    comparisons = {"=": operator.eq, "<>": operator.ne, "<": operator.lt, ">=": operator.ge}
    comparisons |= {">": operator.gt, "<=": operator.le}
    for literal in [*texts, f"0.{'0' * 38}1", "1e100", "-1e100"]:
        for symbol, compare in comparisons.items():
            keys = [key for key, it in enumerate(texts) if compare(Decimal(it), Decimal(literal))]
            for query in (table.search(), table.search("item")):
                rows = query.where(f"price {symbol} {literal}").to_list()
                assert sorted(row["id"] for row in rows) == keys, (symbol, literal)


def test_decimal256_column_can_be_compared(table):
    prices = pa.array([Decimal("1.50"), Decimal("2.50")], pa.decimal256(20, 2))
    table.add(pa.table({"id": [1, 2], "price": prices}))
    assert table.search().where("price > 2").to_list() == [{"id": 2}]


def test_filter_may_list_5000_typed_dates(table):
    table.add([{"id": 1, "day": "2024-01-01"}])
    dates = ", ".join(["DATE '2024-01-01'"] * 5000)
    assert table.search().where(f"day IN ({dates})").to_list() == [{"id": 1}]


def test_filter_may_nest_64_levels(table):
    table.add([{"id": 1}])
    predicate = "id = 1"
    for _ in range(64):
        predicate = f"id = 2 OR id = 1 AND NOT ({predicate})"
    assert table.search().where(predicate).to_list() == [{"id": 1}]
    with pytest.raises(stagedex.InvalidInputError, match="64 levels"):
        table.search().where(f"({predicate})").to_list()
    assert table.delete(predicate)["row_count"] == 1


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
        headers = {"Origin": origin.replace("https", "http")}
        assert pool.request("GET", f"{origin}/v1/tables", headers=headers).status == 403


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


def create_list_parts(name, later_value):
    lists = [[0.0] * 128, [later_value] * 128]
    return [pa.table({"id": [key], name: [values]}) for key, values in enumerate(lists)]


def test_later_part_of_a_first_add_is_refused_instead_of_rounded(node, monkeypatch):
    monkeypatch.setattr(stagedex._upload, "PART_BYTES", 800)
    table, rows = node.create_table(), pa.concat_tables(create_list_parts("times", 1700000000.123))
    with pytest.raises(stagedex.InvalidInputError, match=r"\"times\".*List\(Float64\)"):
        table.add(rows)
    assert table.count_rows() == 0
    table = node.create_table(name="declared", schema={"id": "Int64", "times": "List(Float64)"})
    table.add(rows)
    assert table.search().select("times").to_list() == rows.to_pylist()


@pytest.mark.parametrize(("name", "value"), [("features", 0.1), ("embedding", 1 / 3)])
def test_later_part_of_a_first_add_may_hold_embeddings(node, monkeypatch, name, value):
    monkeypatch.setattr(stagedex._upload, "PART_BYTES", 800)
    table = node.create_table()
    table.add(pa.concat_tables(create_list_parts(name, value)))
    assert table.search().where("id = 1").select(name).to_list()[0][name][0] == np.float32(value)


@pytest.mark.parametrize("first_rows", [None, [{"id": 9, "times": None}]])
def test_later_object_of_an_import_is_refused_instead_of_rounded(testbed, node, first_rows):
    for index, rows in enumerate(create_list_parts("times", 1700000000.123)):
        testbed.write_object(f"incoming/{index}.parquet", encode_parquet(rows))
    status = node.wait_for_build(node.create_table(first_rows).import_parquet(IMPORT_PREFIX))
    assert status["state"] == "failed"
    assert "List(Float64)" in status["error"]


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


def test_json_result_with_large_float32_values_is_written_back(testbed):
    node = testbed.start_cluster()
    values = pa.array([123456792.0, -(2.0**63), 0.1, 3e38, 2.0**87, 2.0**-96], pa.float32())
    table = node.create_table(pa.table({"id": range(6), "value": values}))
    hits = node.send_query(columns=["value"]).require_success()["rows"]
    rows = [{"id": hit["id"], "value": hit["value"]} for hit in hits]
    assert node.send_post("upsert", rows).status == 200
    assert [row["value"] for row in rows[:4]] == [123456792, -(2**63), 0.1, 3e38]
    assert table.search().select("value").to_arrow()["value"].combine_chunks() == values
