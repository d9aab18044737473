"""The set-up of large tables, with timeouts that allow for a loaded machine."""

from harness import run_concurrently, wait_for


def append_parts(node, table_name, part_count, create_part):
    """Append `create_part(index)` for each index in one commit. Each part is one data file."""
    path = f"/v1/tables/{table_name}/transactions"
    path += "/" + node.send_post(path).require_success()["transaction_id"]

    def upload_part(index):
        node.send_post(f"{path}/parts/{index}", create_part(index), timeout=300).require_success()

    run_concurrently(upload_part, range(part_count), 4)
    node.send_post(f"{path}/commit", {"part_count": part_count}, timeout=300).require_success()


def wait_until_loaded(node):
    def is_loaded():
        loaded_bytes = node.sum_metric("share_bytes", '"loaded"')
        return loaded_bytes > 0 and node.sum_metric("share_bytes", '"loading"') == 0

    wait_for("the node's share to load", is_loaded, 300)
