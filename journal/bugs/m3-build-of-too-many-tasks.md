# M3: a stored build of too many tasks killed every leader

Found by an independent test by a model.

**Symptom.** `task_row_count` 1 with eight text indexes of a million rows was stored, and each leader that resumed it ran out of memory.

**Cause.** The limit of 1,000,000 row ranges applied to each index, and nothing limited the sum over builds.

**Fix.** The limit applies to a whole build, before it is stored. It is checked again before a build's log is read, so one that 0.3.0 stored fails instead of killing the leader. Builds share that many permits, and wait for them before their first plan.

A further independent test showed that rows which are appended during the build escaped the limit. A round that indexes them now has about 1,000 row ranges at most, whatever `task_row_count` asks for. A third test did the same with rows that arrive before the indexes are planned, which could also fail an accepted build. A table that has more than doubled since the base version now gets proportionally larger tasks, so a build has at most twice the ranges that it was admitted with.

Taking the permits before the wait for earlier builds deadlocked in the simulation: a later build held them while it waited for an earlier one that needed them.

**Tests** (`builds/admission.rs`). `limit_on_tasks_applies_to_the_whole_build`, `stored_build_of_too_many_tasks_fails_before_its_log_is_read`, `builds_whose_tasks_exceed_the_limit_together_run_in_turn`, `rows_that_are_appended_during_a_build_do_not_multiply_its_tasks`, `rows_that_are_appended_before_the_plan_neither_fail_a_build_nor_multiply_its_tasks`.

**Cost.** A request with several indexes needs a `task_row_count` that many times as large. The default sizes are unaffected.
