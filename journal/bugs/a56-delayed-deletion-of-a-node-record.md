# A56: A delayed deletion hid a node that served a dropped table

Found by an independent test by a model.

**Symptom.** A query node was cut off until its record expired, reached the store briefly, and lost it again. It then returned a dropped table's row after the name was reused, as in [A10](a10-dropped-table-served-after-reuse.md).

**Cause.** The deletion of the expired record landed after the node had written it again. The node counted as registered, and the creation took the missing record for an exit.

**Fix.** A node whose record has expired, also during a renewal, writes the next one to a new path. Others list a node's records, and delete only the paths that they saw expire. A conditional deletion would be simpler, but `object_store` has none.

**Test.** `delayed_deletion_of_an_expired_record_does_not_hide_a_node_that_registered_again`.

**Cost.** Two listings for each check of an unreachable node, and at a node's shutdown. An expired record that nobody deleted stays until its node exits. The protocol is now `v4`: a further independent test by a model found that a coordinator of `v3` missed the new paths, and so took a cut-off node for an exited one.
