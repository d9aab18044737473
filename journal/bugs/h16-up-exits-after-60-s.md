# H16: `stagedex up` exited if it was not ready in 60 s

Found by an independent test by a model.

**How it showed.** `up` stopped all roles while its query node was still loading, and at every start after a crash with a `--lease-timeout` of over 60 s.

**Cause.** Each role had a fixed 60 s to become ready, which suits the clusters of tests.

**Fix.** `up` adds `--lease-timeout` to that. It waits without limit for a query node that answers but is not ready, and logs the node's reason after each timeout.

**Test.** `test_up_starts_after_a_crash_with_a_lease_timeout_of_over_60_seconds`. The wait for loading was checked with the finder's script.

**Cost.** A start that cannot succeed fails one lease timeout later.
