"""The alerts and the dashboard, evaluated by a real Prometheus that scrapes a real cluster."""

import contextlib
import json
import math
import re
import subprocess
from pathlib import Path

import pytest
import stagedex
import urllib3
import yaml
from harness import (
    API_KEY,
    READ_API_KEY,
    REPOSITORY,
    build_with_lost_lease,
    find_free_port,
    pause_processes,
    start_cluster,
    start_process,
    wait_until,
)

MONITORING_DIRECTORY = REPOSITORY / "deploy/monitoring"
RULES = yaml.safe_load((MONITORING_DIRECTORY / "alerts.yaml").read_text())["groups"][0]["rules"]
ALERTS = {rule["alert"]: rule["expr"] for rule in RULES}
TABLE_NAME = 'a "quoted" \\ name'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--cleanup-interval=200ms", "--max-publish-wait=6s"]
    flags.append("--import-prefixes=s3://stagedex/incoming")
    with start_cluster(tmp_path_factory.mktemp("cluster"), *flags) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def evaluate(cluster, tmp_path_factory):
    """A function that returns the series of a PromQL expression."""
    directory = tmp_path_factory.mktemp("prometheus")
    urls = cluster.list_urls() + cluster.list_urls("coordinator")
    scrape_job = {
        "job_name": "stagedex",
        "scrape_interval": "500ms",
        "authorization": {"credentials": READ_API_KEY},
        "static_configs": [{"targets": [url.removeprefix("http://") for url in urls]}],
    }
    rule_files = [str(MONITORING_DIRECTORY / "alerts.yaml")]
    configuration = {"rule_files": rule_files, "scrape_configs": [scrape_job]}
    (directory / "prometheus.yml").write_text(yaml.safe_dump(configuration))
    address = f"127.0.0.1:{find_free_port()}"

    def evaluate(expression):
        url = f"http://{address}/api/v1/query"
        response = urllib3.request("GET", url, fields={"query": expression})
        assert response.status in (200, 503), response.data
        return response.json()["data"]["result"] if response.status == 200 else []

    def has_scraped():
        assert process.poll() is None, "prometheus refused its configuration or the rules"
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            return evaluate("sum(up) == 2")

    command = ["prometheus", f"--web.listen-address={address}", "--log.level=warn"]
    with start_process(command, cwd=directory) as process:
        wait_until(has_scraped)
        yield evaluate


@pytest.fixture(scope="module")
def table(cluster):
    table = cluster.connect().create_table(TABLE_NAME, auto_index=False)
    table.add({"id": key, "title": "shoes"} for key in range(200))
    table.create_index(stagedex.TextIndex("title")).wait()
    return table


def scale_alert(name, threshold):
    """Return the expression of an alert with a threshold that a test can reach."""
    expression, count = re.subn(r"> [\d.]+$", f"> {threshold}", ALERTS[name])
    assert count == 1
    return expression


def test_rules_pass_their_promtool_tests():
    command = ["promtool", "test", "rules", "alerts_test.yaml"]
    assert subprocess.run(command, cwd=MONITORING_DIRECTORY, check=False).returncode == 0


def test_no_alert_fires_on_a_healthy_cluster(evaluate, table):
    ready = "stagedex_table_rows == 200 and on () rate(stagedex_query_staleness_seconds_count[1m])"
    wait_until(lambda: table.search("shoes").to_list() and evaluate(ready))
    assert [name for name, expression in ALERTS.items() if evaluate(expression)] == []


def test_unindexed_rows_alert(evaluate, table):
    table.add({"id": key} for key in range(200, 207))
    [series] = wait_until(lambda: evaluate(scale_alert("StagedexManyUnindexedRows", 5)))
    assert series["metric"] == {"table": TABLE_NAME, "index": "title_text"}
    assert series["value"][1] == "7"
    table.delete("id >= 200")
    wait_until(lambda: not evaluate(scale_alert("StagedexManyUnindexedRows", 5)))


def test_stalled_build_alert_and_dashboard(cluster, evaluate, table):
    alert = scale_alert("StagedexBuildStalled", 1)
    panels = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]

    def has_values(expression):
        table.search("shoes").to_list()
        series = evaluate(expression.replace("$__rate_interval", "1m"))
        return any(math.isfinite(float(entry["value"][1])) for entry in series)

    with pause_processes(cluster.list_processes("worker")):
        job = table.create_index(stagedex.TextIndex("title"))
        wait_until(lambda: evaluate(alert))
        for target in (target for panel in panels for target in panel["targets"]):
            wait_until(lambda target=target: has_values(target["expr"]))
    job.wait()
    wait_until(lambda: not evaluate(alert))


def test_alerts_of_a_store_outage(cluster, evaluate, table):
    def check_staleness_alert():
        assert table.search("shoes").to_list()
        return evaluate(ALERTS["StagedexStaleQueries"])

    def check_failure_alert():
        with pytest.raises(stagedex.UnavailableError):
            table.search().consistency("strong").timeout(0.01).to_list()
        return evaluate(ALERTS["StagedexQueriesFailing"])

    orphan_alert = scale_alert("StagedexOrphansNotReclaimed", 2)
    wait_until(lambda: not evaluate(orphan_alert))
    table.search("shoes").to_list()
    with pause_processes(cluster.list_processes("store")):
        wait_until(lambda: evaluate(orphan_alert))
        wait_until(check_staleness_alert)
        wait_until(check_failure_alert)
    wait_until(lambda: evaluate("stagedex_orphan_age_seconds < 2"))


def test_no_leader_alert(cluster, evaluate):
    with pause_processes(cluster.list_processes("coordinator")):
        wait_until(lambda: evaluate(ALERTS["StagedexNoLeader"]))
    wait_until(lambda: not evaluate(ALERTS["StagedexNoLeader"]))


def test_no_query_node_alert(cluster, evaluate):
    with pause_processes(cluster.list_processes("query-node")):
        wait_until(lambda: evaluate(ALERTS["StagedexNoQueryNode"]))
    wait_until(lambda: not evaluate(ALERTS["StagedexNoQueryNode"]))


def test_failed_import_alert(evaluate, table):
    with pytest.raises(stagedex.BuildError):
        table.import_parquet("s3://stagedex/incoming/missing").wait()
    [series] = wait_until(lambda: evaluate(ALERTS["StagedexImportFailed"]))
    assert series["metric"] == {"table": TABLE_NAME}
    assert evaluate(scale_alert("StagedexBuildFailed", -1))[0]["value"][1] == "0"


def test_old_index_alert(evaluate, table):
    alert = ALERTS["StagedexIndexOld"].replace("offset 30h", "offset 1s")
    [series] = wait_until(lambda: evaluate(alert))
    assert series["metric"] == {"table": TABLE_NAME, "index": "title_text"}
    [index] = table.describe()["indexes"]
    wait_until(lambda: evaluate(f"({alert}) == {index['build_id'].split('-')[0]}"))


def test_query_nodes_export_the_series_of_the_capacity_alert(evaluate, table):
    [series] = wait_until(lambda: evaluate(scale_alert("StagedexTableDoesNotFit", -1)))
    assert (series["metric"], series["value"][1]) == ({"table": TABLE_NAME}, "0")


def test_commit_not_loaded_alert(cluster, evaluate, table):
    with pause_processes(cluster.list_processes("query-node")):
        connection = stagedex.connect(cluster.list_urls("coordinator"), api_key=API_KEY)
        connection.open_table(TABLE_NAME).create_index(stagedex.TextIndex("title")).wait()
    wait_until(lambda: evaluate(ALERTS["StagedexCommitNotLoaded"]))


def test_lost_lease_is_counted_and_logged_with_its_ids(cluster, evaluate, table):
    job = build_with_lost_lease(cluster, table)
    job.wait()
    wait_until(lambda: evaluate('stagedex_attempts_total{outcome="lost"} > 0'))
    log = Path(cluster.list_processes("coordinator")[0]["log_path"]).read_text()
    events = [json.loads(line) for line in log.splitlines()]
    started, lost, *_ = (event for event in events if event.get("build_id") == job.build_id)
    assert (started["message"], lost["message"]) == ("a build started", "a lease was lost")
    assert (lost["table"], lost["stage"]) == (TABLE_NAME, "text")
    assert lost["attempt_id"].startswith(lost["task_id"] + "-")
