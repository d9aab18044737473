# P1: an `auto_index` merge without workers stopped all expiry

Found by an independent test by a model.

**Symptom.** After the last worker left during a merge, no version expired, and no build was listed that could be aborted.

**Cause.** An open transaction holds every version from its base on, and a merge had no timeout.

**Fix.** The leader aborts a merge that has logged nothing for `--orphan-timeout`, like any other inactive transaction, and opens the next when there is a worker. The system simulation accepts that only for an `auto_index` that was idle for that long. A first fix looked for an empty fleet, and a further independent test showed that a worker without the store defeats it.

**Test.** `test_versions_expire_after_the_last_worker_leaves_during_a_merge`.

**Cost.** The finished tasks of such a merge are repeated.
