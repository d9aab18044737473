"""`verify` runs on the workers, and without them if they or the leader do not respond."""

import re

import pytest
import stagedex
from harness import fetch_text, pause_processes, start_cluster


@pytest.fixture
def cluster(tmp_path):
    """A cluster for one test, whose counters no other test changes."""
    with start_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def table(cluster):
    table = cluster.connect().create_table("products", auto_index=False)
    table.add({"id": key, "title": f"shoes {key}"} for key in range(1000))
    table.create_index(stagedex.TextIndex("title")).wait()
    table.delete("id < 10")
    return table


def count_accepted_attempts(cluster):
    metrics = fetch_text(cluster.list_urls("coordinator")[0] + "/metrics")
    return int(re.search(r'attempts_total{outcome="accepted"} (\d+)', metrics)[1])


def delete_index_file(cluster, table):
    """Delete one index file, and return its path below the store's prefix."""
    path = next(file["path"] for file in table.list_files() if file["kind"] == "index")
    cluster.open_store().delete_file(f"stagedex/{path}")
    return path[path.index("tables/") :]


@pytest.mark.parametrize("role", ["query-node", "coordinator"])
def test_workers_verify_for_any_node(cluster, table, role):
    table = cluster.connect(cluster.list_urls(role)).open_table(table.name)
    attempt_count = count_accepted_attempts(cluster)
    assert table.verify()["ok"]
    assert count_accepted_attempts(cluster) > attempt_count
    path = delete_index_file(cluster, table)
    [error] = table.verify()["errors"]
    assert path in error


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_query_node_verifies_while_a_role_is_paused(cluster, table, role):
    with pause_processes(cluster.list_processes(role)):
        assert table.verify()["ok"]
        path = delete_index_file(cluster, table)
        [error] = table.verify()["errors"]
    assert path in error
