# H32: a merge whose task outlasted `--orphan-timeout` never committed

Found by an independent test by a model. It came from the fix of [P1](p1-auto-index-without-workers.md).

**How it showed.** With a timeout of 3 s and a slow store, `auto_index` was aborted 11 times in 45 s.

**Cause.** Only a finished task counted as progress.

**Fix.** The progress that a running attempt reports counts too, if the attempt started within the timeout of the last finished task. Later attempts do not count, so a worker that fails the same task for ever still cannot stop expiry.

**Test.** `merge_whose_task_progresses_outlasts_the_orphan_timeout` in the builds' simulation.

**Cost.** Such a merge holds its versions for as long as its attempt progresses.
