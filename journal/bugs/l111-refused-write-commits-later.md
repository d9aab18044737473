# L111: a refused write committed later, through its first attempt

Found by an independent test by a model.

**Symptom.** A proxy delayed an upsert. The client's second attempt was refused for an unknown column, and it raised `InvalidInputError`, after which nothing may change. The user added the column, the first attempt arrived, and it committed (N27).

**Cause.** The clients reported the last attempt's answer as that of the call. A refusal binds no idempotency key, so it says nothing about an earlier attempt.

| Option | Verdict |
| --- | --- |
| A refusal binds the key and the body | A consumer that uses its offset as the key could not repeat the write after it has added the column. |
| A refusal fences the earlier attempts of one call | Every write would need a second id, and the 404 of a missing table has no head to record it in. |
| **The client reports an unknown outcome** | Chosen. A node does the same for a write that it has forwarded. |

**Fix.** If a write is refused after an attempt that was sent and got no definite answer, Python raises `UnavailableError`, with the refusal as its cause. The command line reports both. A refused connection and a 429 are definite.

**Pooled connections.** A second independent test by a model showed the bug on Python's usual path: the pool resent at once if an idle connection broke, and that attempt did not count. It now counts. So that a connection that was closed while idle does not hide a clear refusal, the pool first polls it, and discards it unused.

**Left.** A program that uses HTTP directly must apply the rule itself.

**Test.** `test_pending_attempts.py`.

**Cost.** An invalid write that meets a failover gets `UnavailableError`. Its repeat gets `InvalidInputError`. The same holds if an idle connection was dropped without a FIN or a reset. The poll takes up to three system calls for each request.
