# P9: a worker that may not write started, and failed its tasks

Found by an independent test by a model.

**Cause.** A worker only read at its start.

**Fix.** It writes the store's clock object once, and exits on a permanent error. It does not wait for an outage.

**Test.** `test_worker_that_may_not_write_exits`.

**Cost.** One PUT and one HEAD at each worker's start.
