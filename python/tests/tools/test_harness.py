"""The harness, and the marker of known issues."""

import subprocess
import sys
from pathlib import Path

import pytest
from harness import SetupError, create_products, list_paths
from stagedex import TextIndex

TESTS_WITH_FAILED_SET_UP = """
import pytest
from known_issues import mark_known_issue
from harness import SetupError

@pytest.fixture
def failing_fixture():
    raise SetupError()

@mark_known_issue("X1")
def test_marked():
    raise SetupError()

@pytest.fixture
def asserting_fixture():
    assert False

@mark_known_issue("X2")
def test_marked_with_fixture(asserting_fixture):
    pass

def test_unmarked():
    raise SetupError()

def test_unmarked_with_fixture(failing_fixture):
    pass
"""


def test_cluster_works_through_its_proxies(testbed):
    node = testbed.start_cluster(store_proxy=True, has_peer_proxy=True)
    table = node.create_table(create_products(0, 10), TextIndex("title"))
    response = testbed.coordinator.send_query(text="item7", consistency="strong")
    assert [row["id"] for row in response.require_success()["rows"]] == [7]
    assert testbed.read_object(list_paths(table, "data")[0]).startswith(b"PAR1")
    assert not node.exceeds_memory_limit()
    assert node.peak_memory_mib > 0


def test_failed_set_up_fails_even_a_marked_test(tmp_path):
    (tmp_path / "test_sample.py").write_text(TESTS_WITH_FAILED_SET_UP)
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-v", "-p", "known_issues.conftest"],
        cwd=tmp_path,
        env={"PYTHONPATH": str(Path(__file__).parents[1])},
        capture_output=True,
        text=True,
        check=False,
    )
    for outcome in (
        "marked FAILED",
        "marked_with_fixture ERROR",
        "unmarked FAILED",
        "unmarked_with_fixture ERROR",
    ):
        assert f"::test_{outcome}" in result.stdout, result


def test_process_that_exits_during_its_start_fails_the_set_up_with_its_log(testbed):
    with pytest.raises(SetupError, match="unknown-flag"):
        testbed.start_coordinator("--unknown-flag")


def test_worker_that_exceeds_its_memory_limit_before_it_connects_is_a_result(testbed):
    testbed.start_coordinator()
    worker = testbed.start_process("worker", memory_limit_mib=1)
    assert worker.wait_for_start("the connection", lambda: False).exceeds_memory_limit()
