# M17: a node record of an earlier build stopped every query node from starting

Found by an independent test by a model. It was a regression of the fix of A10, and no release is affected.

**Symptom.** After an upgrade in place from an earlier build of 0.4.0, each query node exited with `missing field address` while a record of that build existed. Nothing deleted it.

**Cause.** The node record and the messages changed without a new protocol version, and a record that was intact but undecodable failed the discovery of peers.

**Fix.** The protocol is `v3`, with the directory `query-tier/v3/`. An undecodable record is deleted like a damaged one.

**Test.** `undecodable_node_record_stops_no_node_from_joining` in the tier's simulation.

**Cost.** An earlier build of 0.4.0 is upgraded across protocols, as 0.3.0 is. Its tier directory stays in the store, and may be deleted.
