"""Many small tables."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from ..fleet.api import get_table_url, send_request
from ..fleet.roles import list_query_urls
from ..fleet.usage import UsageReader
from .session import Session

TABLE_COUNT = 2000
CLIENT_COUNT = 16
MAX_REQUESTS_PER_SECOND = 100


def measure_many_tables(session: Session) -> None:
    """2,000 more tables, each of which has had one query on each node."""
    cluster = session.cluster
    arguments, hosts = cluster.create_arguments(), cluster.query_hosts
    tables = [cluster.create_arguments(table=f"table_{index}") for index in range(TABLE_COUNT)]
    session.measure_baseline()

    def count_requests() -> float:
        return sum(cluster.read_metric(host, "store_requests_total") or 0 for host in hosts)

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        url = f"{arguments.url}/v1/tables"
        list(pool.map(lambda it: send_request(url, {"name": it.table}), tables))
        urls = [get_table_url(*pair) for pair in product(tables, list_query_urls(arguments))]
        list(pool.map(lambda url: send_request(f"{url}/query", {}), urls))
    tier, start_count, start_time = UsageReader("query-node", hosts), count_requests(), time.time()
    time.sleep(2 * session.options.duration)
    node_seconds = len(hosts) * (time.time() - start_time)
    rate = (count_requests() - start_count) / node_seconds
    core_count = tier.read_increase()["cpu_seconds"] / node_seconds
    report = session.measure_steady_load()
    report["figure"] = f"an idle node: {rate:.0f} store requests a second, {core_count:.2f} cores"
    report["requirements"]["store requests"] = rate < MAX_REQUESTS_PER_SECOND
    session.report_event(f"{TABLE_COUNT} tables", report)
