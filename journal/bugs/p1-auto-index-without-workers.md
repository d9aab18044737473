# P1: an `auto_index` merge without workers stopped all expiry

Found by an independent test by a model.

**Symptom.** After the last worker left during a merge, no version expired, and no build was listed that could be aborted.

**Cause.** An open transaction holds every version from its base on, and a merge had no timeout.

**Fix.** The leader aborts a merge after a lease timeout without a worker, and opens the next when there is one. The system simulation accepts that reason for `auto_index` only.

**Test.** `test_versions_expire_after_the_last_worker_leaves_during_a_merge`.

**Cost.** The finished tasks of such a merge are repeated.
