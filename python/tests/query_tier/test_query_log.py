"""Request ids, the log of slow and failed queries, and their history."""

import json

import pytest
import stagedex
import urllib3
from harness import TABLE, create_products, poll_until, require_condition, wait_for
from stagedex import TextIndex

SECRET = "secret4711"


def start_cluster(testbed, *flags):
    """Return a query node, behind a store proxy, of a cluster with an indexed table."""
    testbed.environment["STAGEDEX_LOG_FORMAT"] = "json"
    coordinator = testbed.start_coordinator(*flags)
    testbed.start_worker()
    node = testbed.start_query_node(*flags, store_proxy=True)
    coordinator.create_table(create_products(0, 100), TextIndex("title"))
    return node


def list_query_events(process):
    events = map(json.loads, process.log_path.read_text().splitlines())
    return [event for event in events if "duration_ms" in event and "request_id" in event]


def test_every_response_has_a_request_id(testbed):
    coordinator = testbed.start_coordinator()

    def send_request(path, request_id):
        return urllib3.request("GET", coordinator.url + path, headers={"X-Request-Id": request_id})

    for path in ("/healthz", "/ui", "/v1/tables", "/v1/tables/missing", "/missing"):
        assert send_request(path, "client-1").headers["X-Request-Id"] == "client-1"
    responses = [send_request("/missing", text) for text in ("", "", "a b", "é", "a" * 129)]
    request_ids = [response.headers["X-Request-Id"] for response in responses]
    assert [len(request_id) for request_id in set(request_ids)] == [32] * 5
    assert [response.json()["error"]["request_id"] for response in responses] == request_ids
    with pytest.raises(stagedex.NotFoundError) as error:
        coordinator.connect().open_table("missing")
    assert len(error.value.request_id) == 32


def test_slow_query_is_logged_with_its_profile_and_without_its_values(testbed):
    node = start_cluster(testbed, "--slow-query-time=0s")
    query = {"text": f"word1 {SECRET}", "filter": f"title != '{SECRET}'", "vector": [47114711] * 8}
    query |= {"columns": ["title"], "consistency": "strong"}
    for target, request_id in ((node, "direct"), (testbed.coordinator, "forwarded")):
        response = target.send_post("query", query, headers={"X-Request-Id": request_id})
        assert "profile" not in response.require_success()
        event = list_query_events(node)[-1]
        assert (event["message"], event["request_id"]) == ("a query was slow", request_id)
        profile = json.loads(event["profile"])
        assert (event["table"], profile["plan"]["text_index"]) == (TABLE, "title_text")
        assert {"plan", "text_index", "vector_scan"} <= {step["name"] for step in profile["steps"]}
    assert list_query_events(testbed.coordinator)[-1]["request_id"] == "forwarded"
    log = node.log_path.read_text() + testbed.coordinator.log_path.read_text()
    assert [value for value in (SECRET, "word1", "47114711") if value in log] == []


def test_failed_query_is_logged_without_the_values_in_its_message(testbed):
    node = start_cluster(testbed, "--slow-query-time=1h")
    node.send_query(text="word1").require_success()
    for target in (node, testbed.coordinator):
        for query in ({"filter": f"id = '{SECRET}'"}, {"filter": SECRET}, {"limit": SECRET}):
            error = target.send_post("query", query).body["error"]
            assert SECRET in error["message"]
            event = list_query_events(target)[-1]
            assert (event["request_id"], event["code"]) == (error["request_id"], "invalid_input")
        assert SECRET not in node.log_path.read_text() + target.log_path.read_text()
    assert {event["message"] for event in list_query_events(node)} == {"a query failed"}


def test_timeout_and_disconnect_are_logged_with_the_finished_steps(testbed):
    node = start_cluster(testbed, "--slow-query-time=0s")
    node.store_proxy.intercept_requests("GET", ".parquet", lambda _: None)
    testbed.coordinator.create_table(create_products(0, 100), name="cold")
    path, query = "/v1/tables/cold/query", {"text": "word1", "consistency": "strong"}
    assert node.send_post(path, query | {"timeout_ms": 2000}).status == 503
    assert node.send_post(path, query, timeout=2).status == 0
    wait_for("both events", lambda: len(list_query_events(node)) == 2)
    timeout, disconnect = list_query_events(node)
    assert "timeout_ms = 2000" in timeout["error"]
    assert disconnect["message"] == "a slow query was cancelled"
    for event in (timeout, disconnect):
        steps = json.loads(event["profile"])["steps"]
        assert [step["name"] for step in steps] == ["resolve_version", "plan"]


def test_history_counts_each_query_of_each_node_once(testbed):
    nodes = [start_cluster(testbed), testbed.start_query_node(), testbed.coordinator]
    for node in nodes:
        node.send_query(text="word1").require_success()
        assert node.send_query(limit=0).status == 400

    def sum_field(node, field):
        intervals = node.get_body("/v1/cluster/queries")["intervals"]
        return sum(interval[field] for interval in intervals)

    for node in nodes:
        wait_for("the last query", lambda node=node: sum_field(node, "client_error_count") == 3)
        assert (sum_field(node, "query_count"), sum_field(node, "failed_count")) == (6, 0)
    nodes[1].pause()
    assert nodes[0].get_body("/v1/cluster/queries")["unreachable_nodes"] == [nodes[1].url]


def test_parts_of_a_query_add_up_to_its_duration_in_the_log_and_the_metrics(testbed):
    node = start_cluster(testbed, "--slow-query-time=0s")
    node.send_post("query", {"text": "word1", "consistency": "strong"}).require_success()
    event = list_query_events(node)[-1]
    parts_ms = json.loads(event["parts_ms"])
    assert {"version", "plan", "compute", "handoff", "merge"} <= set(parts_ms)
    assert event["last_node"] == node.url
    assert node.sum_metric("timed_queries_total", 'kind="text"') == 1
    assert node.sum_metric("timed_tasks_total") == 1
    seconds = node.sum_metric("query_part_seconds_total")
    assert seconds == pytest.approx(node.sum_metric("query_duration_seconds_sum"), abs=1e-5)
    assert seconds == pytest.approx(sum(parts_ms.values()) / 1000)
    task_seconds = node.sum_metric("task_part_seconds_total", 'part="compute"')
    assert task_seconds == pytest.approx(parts_ms["compute"] / 1000)


def sum_history(node, field):
    return sum(interval[field] for interval in node.get_body("/v1/cluster/queries")["intervals"])


def test_history_counts_queries_that_the_coordinator_could_not_forward(testbed):
    testbed.environment["STAGEDEX_LOG_FORMAT"] = "json"
    node, leader = testbed.start_cluster(), testbed.coordinator
    other_node, standby = testbed.start_query_node(), testbed.start_coordinator()
    node.create_table(create_products(0, 10))
    for coordinator in (leader, standby):
        coordinator.send_query(limit=1).require_success()
    node.pause()
    other_node.pause()
    statuses = [
        it.send_query(limit=1, timeout_ms=500).status for it in [leader] * 2 + [standby] * 3
    ]
    node.resume()
    other_node.resume()
    require_condition(statuses == [503] * 5, f"five failures, got {statuses}")

    def count_coordinator_failures():
        # A resumed node may still run a query, and then counts and logs its own failure.
        counts = [sum_history(it, "failed_count") for it in (node, other_node, leader, standby)]
        events = list_query_events(node) + list_query_events(other_node)
        node_failure_count = sum(event.get("code") == "unavailable" for event in events)
        return [count - node_failure_count for count in counts]

    # Each query counts once, although several nodes have a copy of each coordinator's history.
    assert poll_until(lambda: count_coordinator_failures() == [5] * 4, 30)
