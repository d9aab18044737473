import pytest


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(call):
    """Only the body of a test is expected to fail. pytest would excuse its fixtures too."""
    report = yield
    if call.when != "call" and vars(report).pop("wasxfail", None):
        report.outcome = "failed"
    return report
