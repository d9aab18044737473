# H41: no query node started beside a node record of an earlier build of 0.4.0

Found by an independent test by a model. No release writes such a record.

**Symptom.** After an upgrade in place from an earlier build of 0.4.0, each query node exited with `missing field address`.

**Cause.** The record at `query-tier/v2/nodes/ID` had gained fields around the address, and only a damaged record was tolerated.

**Fix.** A record that decodes as an address alone is deleted like a damaged one. Its node cannot exchange messages with this build, which adds checksums to them.

**Test.** tier: `node_starts_beside_a_record_that_has_only_an_address`.

**Cost.** One more read of such a record.
