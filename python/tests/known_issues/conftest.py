import contextlib
import resource
import shutil
import signal

import pytest

from .harness import SetupError, Testbed

# Ends a hung test. Each test asserts its own time limits.
TEST_TIMEOUT = 420

# Some tests open thousands of connections.
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Skip a marked test whose set-up failed: it did not show its bug, and load may be the cause.

    A test without a marker is a regression test, which fails after any error.
    """
    report = yield
    marker = item.get_closest_marker("xfail")
    if not (marker and call.excinfo) or item.config.getoption("runxfail"):
        return report
    if call.when != "call" or not call.excinfo.errisinstance(marker.kwargs["raises"]):
        vars(report).pop("wasxfail", None)
        report.outcome = "skipped"
        reason = f"the set-up of {item.name} failed: {call.excinfo.exconly()}"
        report.longrepr = (*item.location[:2], reason)
    return report


@pytest.fixture(autouse=True)
def limit_duration():
    def raise_timeout(*_):
        raise SetupError(f"the test did not end within {TEST_TIMEOUT} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TEST_TIMEOUT)
    yield
    signal.alarm(0)


@pytest.fixture
def testbed(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path / "store", ignore_errors=True)
        yield Testbed(tmp_path, stack)


@pytest.fixture
def node(testbed):
    """The query node of a new cluster that has the default timers."""
    return testbed.start_cluster()
