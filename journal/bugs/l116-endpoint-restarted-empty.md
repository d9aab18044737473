# L116: running nodes acknowledged writes to an endpoint that had restarted empty

Found by an independent test by a model.

**Symptom.** One of three endpoints restarted without its volume. Appends got 200, and their tables were damaged once the volume was back.

**Cause.** Only a starting node required each endpoint's record. The leader's periodic check took its absence for success.

| Option | Verdict |
| --- | --- |
| Fix the periodic check | Done, but the writes of one lease timeout would still be lost. |
| Check after a broken connection | An idle connection is replaced without an error. |
| Check all endpoints before a commit | 400 requests for each commit of a large cluster. |
| **Read the record beside each PUT** | Chosen |

**Fix.** With several endpoints, a PUT counts only if a concurrent GET finds the endpoint's record. Otherwise it is retried, as in an outage. With one endpoint, the head's condition already fails, so only the creation of a head checks the record. A repair checks all endpoints after its listing, since it would take their objects for lost.

**A single MinIO.** A second independent test by a model lost 10 of 10 acknowledged appends there: MinIO applies `If-Match` to the missing head. A coordinator whose probe finds such a store now checks its writes as with several endpoints. Two relatives:

- A node that starts on the empty store writes a new record, so the check compares the record's write id. Unlike the ETag, that survives a copy.
- A repeated PUT was refused before the check had failed, and its read-back found the first attempt on the empty store. A refusal now waits for the check.

**A file in flight.** A review of that fix found that the head's condition does not protect any single endpoint either. A query node's upload was retried on the empty store, its commit was retried until the volume was back, and the append got 200 with a missing file. On a custom endpoint, the read-back of each upload now reads the record too.

The outputs of workers, and nodes that start on the empty store, have [their own fix](l116-uploads-to-an-only-endpoint.md).

**Test.** `test_empty_endpoint.py`.

**Cost.** With `--store-endpoints`, and for a coordinator on MinIO, one small GET for each PUT, in parallel, and so up to twice the connections while writing. With another single custom endpoint, one for each upload that is read back. It was not measured on a fleet.
