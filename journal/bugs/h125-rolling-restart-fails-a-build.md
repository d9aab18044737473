# H125: a rolling restart of many workers fails a build

Found by an independent test by a model. Open, and also in 0.5.0.

**Symptom.** 36 workers restarted once each, 1 s apart, while one slow task ran. The build failed with "workers disconnected 32 times in a row".

**Cause.** A lost task moves to the oldest idle connection, which a rollout restarts next. So [one task sees every disconnect](../worker-crashes.md).

**Proposed fix.** Lease a task that was lost twice to the newest idle connection, which the rollout has already replaced.
