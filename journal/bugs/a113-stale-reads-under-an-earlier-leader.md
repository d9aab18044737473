# A113: During an upgrade, a new query node served a dropped table whose name was reused

Found by an independent test by a model.

**Symptom.** A query node of the new protocol lost the store, and the old leader dropped and created a table. `bounded` queries
returned the dropped rows.

**Cause.** A node may exceed the staleness limit in an outage while it is registered, because a leader waits for registered nodes
before it reuses a name. A leader of another protocol lists another directory.

**Fix.** A node that finds another protocol's release in the lease counts as unregistered for this purpose.

**Test.** `node_serves_no_stale_version_under_a_leader_of_another_protocol`.

**Cost.** From step 2 of an upgrade until 30 s after step 4, new query nodes fail queries during a store outage.
