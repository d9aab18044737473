"""What a commit costs a query node."""

import numpy as np
import pyarrow as pa
from known_issues.measurements import measure_cpu_seconds
from known_issues.tables import append_parts, wait_until_loaded
from stagedex import ScalarIndex


def test_cpu_time_of_a_query_node_for_an_append_does_not_grow_with_the_file_count(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    node = testbed.start_query_node()

    def create_rows(first_key, row_count=500):
        keys = np.arange(row_count) + first_key
        return pa.table({"id": keys} | {f"code{index}": keys % 100 for index in range(8)})

    def measure_appends(file_count):
        table = coordinator.create_table(name=f"files{file_count}")
        append_parts(coordinator, table.name, file_count, lambda index: create_rows(index * 500))
        table.create_index(ScalarIndex("code0")).wait()
        node.connect().open_table(table.name).count_rows("code0 = 1")
        wait_until_loaded(node)
        return measure_cpu_seconds(node, lambda: table.add(create_rows(-1, 1)), 30)

    small_seconds, large_seconds = measure_appends(50), measure_appends(2500)
    assert large_seconds <= 3 * small_seconds
