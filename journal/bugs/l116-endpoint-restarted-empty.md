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

**Left.** Reads of such an endpoint still report `damaged_file`, or a missing table, until its volume is back.

**Test.** `test_empty_endpoint.py`.

**Cost.** With `--store-endpoints`, one small GET for each PUT, in parallel, and so up to twice the connections while writing. It was not measured on a fleet.
