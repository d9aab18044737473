# H125: a rolling restart of many workers fails a build

Found by an independent test by a model. Also in 0.5.0.

**Symptom.** 36 workers restarted once each, 1 s apart, while one slow task ran. The build failed with "workers disconnected 32 times in a row".

**Cause.** A lost task moved to the oldest idle connection, which a rollout restarts next. So [one task saw every disconnect](../worker-crashes.md).

**Fix.** Among equally loaded workers, a task that was lost twice gets the newest connection, which the rollout has already replaced. A rollout in any order then ends at most a few of its attempts. A task that itself ends its workers is still counted as before.

**What remains.** A lone worker that is restarted 32 times during one task leaves no choice.

**Test.** `rolling_restart_of_many_workers_ends_few_attempts_of_a_slow_task` (builds).
