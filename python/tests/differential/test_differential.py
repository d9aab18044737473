"""Random operations and queries, compared with independent oracles.

`STAGEDEX_TEST_SEEDS=START:END` selects the seeds, and `STAGEDEX_TEST_MAX_ROW_COUNT` the size of the
largest write. A scenario depends on both. `STAGEDEX_TEST_CLUSTER_FLAGS` adds flags of `stagedex up`.
"""

import os

import numpy as np
import pytest
from harness import start_cluster

from differential.api import TableApi
from differential.definitions import DefinitionScenario
from differential.inference import check_inferred_types
from differential.scenario import Scenario
from differential.second_indexes import SecondIndexScenario

SEEDS = range(*map(int, os.environ.get("STAGEDEX_TEST_SEEDS", "0:16").split(":")))
MAX_ROW_COUNT = int(os.environ.get("STAGEDEX_TEST_MAX_ROW_COUNT", "4097"))
CLUSTER_FLAGS = os.environ.get("STAGEDEX_TEST_CLUSTER_FLAGS", "").split()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--query-nodes=2", "--cleanup-interval=2s", "--pin-ttl=10s", *CLUSTER_FLAGS]
    with start_cluster(tmp_path_factory.mktemp("differential"), *flags) as cluster:
        yield cluster
        for log_path in (cluster.directory / "logs").iterdir():
            assert "panicked" not in log_path.read_text(), log_path


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("scenario_type", [Scenario, DefinitionScenario, SecondIndexScenario])
def test_results_equal_those_of_the_oracles(cluster, connection, scenario_type, seed):
    random = np.random.default_rng(seed)
    table = connection.create_table(f"seed-{seed}", auto_index=random.random() < 0.5)
    try:
        scenario_type(
            random, table, TableApi(cluster.list_urls()[0], table.name), MAX_ROW_COUNT
        ).run_steps()
    finally:
        connection.drop_table(table.name)


@pytest.mark.parametrize("seed", SEEDS)
def test_inferred_json_types_keep_every_value(cluster, table, seed):
    api = TableApi(cluster.list_urls()[0], table.name)
    check_inferred_types(np.random.default_rng(seed), table, api)
