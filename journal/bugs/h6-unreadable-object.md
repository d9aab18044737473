# H6: one unreadable object kept a node from becoming ready

Found by an independent test by a model.

**Symptom.** While the store answered 500 for one object, a new node failed `/readyz`.

**Cause.** Reads of manifests and loads are repeated without limit, so that they outlast an outage, and readiness waited for them.

**Fix.** If every request for the assignment has succeeded for 25 s, the store is healthy. A load that then exhausts its retries counts as failed, and is repeated in the background. A table that has been unreadable for that long no longer delays readiness or the first assignment. During an outage, the node still waits.

**Test.** `test_node_becomes_ready_although_one_object_is_unreadable`, for a manifest and for an index file.

**Cost.** None.
