# H41: no query node started beside a node record of an earlier build of 0.4.0

Found by an independent test by a model. No release writes such a record.

**Symptom.** After an upgrade in place from an earlier build of 0.4.0, each query node exited with `missing field address`.

**Cause.** The record of a query node had gained fields around the address, and only a damaged record was tolerated.

**Fix.** A record that cannot be decoded is deleted like a damaged one. M17, which is the same bug, also raised the protocol version.

**Test.** tier: `node_starts_beside_a_record_that_has_only_an_address`.

**Cost.** None.
