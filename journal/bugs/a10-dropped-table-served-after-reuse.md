# A10: a dropped table was served after its name was reused

Found by three independent tests by a model.

**How it showed.** A query node whose store was slow or unreachable answered `bounded` queries with the dropped table's rows, for up to half of `--pin-ttl`, although a new table had the name.

**Cause.** The creation waited a fixed second, which is the staleness of a node with a healthy store. Nothing told the other nodes of the drop.

**Fix.** A drop is announced to the query nodes, which then read the head before their next answer. The creation of a name that was dropped within half of `--pin-ttl`, by the store's clock, repeats that to every node that is registered or was known in the last 10 minutes. It waits until each has confirmed or has exited, or until that lease has ended. After 20 s the request gets a retryable 503 that names the nodes.

Waiting only for the nodes that count as live was rejected: a node that is cut off counts as dead after a lease timeout, and still serves its clients.

**Tests.** `tests/integration/faults/name_reuse.rs`. `node_without_the_store_stops_serving_a_dropped_table` and `reuse_of_a_name_waits_for_the_lease_of_an_unreachable_node` failed without the fix.

**Cost.** A creation reads the head once more. While a query node is paused or cut off, a dropped name cannot be reused for up to half of `--pin-ttl`, 5 minutes by default.

## Found by further independent tests by a model

The tests are in `python/tests/writes/test_name_reuse.py`.

- **After a rolling restart to new addresses, no dropped name could be reused for 5 minutes.** Nodes passed on the addresses of peers that had left, and a later node never saw those say so. A leaving node's address is no longer passed on; until it exits, its record still names it.
- **The repeat of a drop stopped cached queries of the new table** on a node without the store. The announcement now names the incarnation, and a node that has loaded a later one ignores it.
- **After `--pin-ttl` was lowered, a cut-off node served the dropped table.** The wait used the current value. It now uses the head's `max_pin_ttl`, so it can last half of the earlier value.
- **Each cleanup pass restarted the wait**, because the head's timestamp stood for the time of the drop, and expiry swaps the head. The first pass now stores that timestamp in the head, as the optional `drop_time`. That costs one read and at most one swap for each drop. A pin or a change of leader before that pass still restarts the wait.

## Nodes that the creator missed

Three cases remained for a node that reaches clients, but neither the store nor the creating node. Each has a test in `test_name_reuse.py` that failed without the fix.

- **Its record had been deleted**, by any process that it did not answer for a lease timeout, so a new process never knew it. The record is now a lease (`registration.rs`). The node renews it every minute, for half of `--pin-ttl` plus 90 s, and serves no stale version without it. Others delete it only once it has expired by the store's clock, or the node has exited. The tier's simulation checks that order.
- **A firewall refused connections**, which counted as an exit. The creator cannot tell that from a killed node, and the node cannot tell it from a crash of the store and of its peers, in which it must keep serving. So a prompt reuse after a crash and the promise about answers cannot both hold. A refusal now counts only at the node's own loopback socket. Otherwise a node has exited if it deleted its record, or another node of the cluster answers at its URL.
- **The creation arrived before the drop**, and found nothing to wait for. The creation now checks for a new drop inside its transaction, which any later drop aborts.

This assumes that an `--advertise` URL names one process at a time.

**Cost.** One PUT for each node every minute. For up to 6.5 minutes after a node is killed, unless it restarts at its URL or that is on loopback, a reuse waits until half of `--pin-ttl` after the drop. A process that starts in that time counts the node as live for one lease timeout. The record has two more fields, which needed a new protocol version (M17).

A further independent test by a model found two more cases, which have tests in the same file:

- **A node that was cut off while it was leaving** counted as exited, but served for up to 20 s. Only the deletion of its record counts now, and from then on it serves no stale version.
- **One damaged timestamp of the head** made the drop look old. A creation, a record's expiry and the stored `drop_time` now take two readings.
