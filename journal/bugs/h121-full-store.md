# H121: A full store stops the leader and any restarted query node

Found by an independent test by a model.

**Symptom.** On a full MinIO, a drop and cleanup got 503. On a full file store, a restarted query node answered nothing.

**Cause.** The leader must rewrite its lease, and a query node must register before it serves.

**Fix.** A query node whose registration fails with a retryable error starts if it can list the store, and repeats the registration every second. Until then it is in the state of a node whose record has expired, which serves no stale version. Behind a proxy that refused every PUT, a restarted node of a tier of one or three, and a node with a new URL, answered text queries within 5 s. The restarted one was ready too.

**Left.** A node with a new URL is not ready, since the assignment cannot be written. No other process can verify a restarted node, which takes a new challenge, so a coordinator forwards no query to it.

A drop and cleanup cannot work without a write. A drop that deleted the head would fence no commit in flight, and would look like a lost head. A version becomes garbage only by a swap of the head, and a sweep needs a checkpoint. An object that reserves space would not help on MinIO, whose limit is on the free space of a drive that others may fill. The file store has such a reserve itself.

**Tests.** `test_query_node_starts_on_a_store_that_accepts_no_write`, and `node_restarts_while_the_store_accepts_no_write_and_registers_later` (tier). `test_table_is_dropped_on_a_store_that_accepts_no_write` is expected to fail.

**Cost.** None known.
