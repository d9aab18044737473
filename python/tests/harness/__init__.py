"""Real clusters for tests and benchmarks.

A `Cluster` is run by `stagedex up`. A `Testbed` starts each process with its own flags and proxies.
"""

from .cluster import (
    API_KEY,
    BENCH_EXECUTABLE,
    EXECUTABLE,
    READ_API_KEY,
    REPOSITORY,
    SMALL_SIZES,
    Cluster,
    build_with_lost_lease,
    fetch_text,
    find_free_port,
    is_listening,
    pause_processes,
    start_cluster,
    start_process,
)
from .data import ARROW_MEDIA_TYPE, create_products, create_vectors, encode_parquet, list_paths
from .process import HANG_TIMEOUT, TABLE
from .testbed import IMPORT_PREFIX, MIN_NODE_MEMORY_MIB, Testbed
from .waiting import (
    SetupError,
    poll_until,
    require_condition,
    run_concurrently,
    wait_for,
    wait_until,
)
