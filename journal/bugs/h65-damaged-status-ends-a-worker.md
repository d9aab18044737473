# H65: One damaged status ended a starting worker

Found by an independent test by a model. Release 0.3.0 does not have it.

**Symptom.** The 200 of a worker's first write became 300, and the worker exited.

**Cause.** [A second response confirms a refusal](h51-damaged-status.md), but only within the retry timeout, which is zero for that write.

**Fix.** The confirmation does not depend on the timeout.

**Test.** `test_damaged_status_ends_no_starting_worker`.

**Cost.** One more attempt of a refused request whose retry timeout has passed.
