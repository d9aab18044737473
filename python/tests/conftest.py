import contextlib
import os
import resource
import shutil
import signal
import uuid

import pytest
from harness import SetupError, Testbed, start_cluster

os.environ.pop("STAGEDEX_TLS_CA", None)
# Some tests open thousands of connections.
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

# Ends a hung test. Each test asserts its own time limits.
TEST_TIMEOUT = 1200


def pytest_collection_modifyitems(config, items):
    """Start the longest tests first, so that all processes of a parallel run end together."""
    if not hasattr(config, "workerinput"):
        return
    items.sort(
        key=lambda item: (not item.get_closest_marker("slow"), "testbed" not in item.fixturenames)
    )


@pytest.fixture
def limit_duration():
    def raise_timeout(*_):
        raise SetupError(f"the test did not end within {TEST_TIMEOUT} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TEST_TIMEOUT)
    yield
    signal.alarm(0)


@pytest.fixture
def testbed(tmp_path, limit_duration):
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path / "store", ignore_errors=True)
        yield Testbed(tmp_path, stack)


@pytest.fixture
def node(testbed):
    """The query node of a new cluster that has the default timers."""
    return testbed.start_cluster()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    flags = ["--query-nodes=2", "--import-prefixes=s3://stagedex/incoming"]
    with start_cluster(tmp_path_factory.mktemp("cluster"), *flags) as cluster:
        yield cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def table(connection):
    return connection.create_table(uuid.uuid4().hex, auto_index=False)


@pytest.fixture
def products(table):
    titles = ["red shoes", "blue shoes", "red hat", "shoes in red"]
    table.add(
        {"id": index, "title": titles[index % 4], "category": index % 3, "embedding": [index, 1]}
        for index in range(200)
    )
    return table
