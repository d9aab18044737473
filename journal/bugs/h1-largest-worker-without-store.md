# H1: every build waited for the largest worker

Found by an independent test by a model.

**Symptom.** One worker of 520 MiB among three of 512 MiB lost the store, and kept sending heartbeats. A rebuild still ran after 422 s beside three idle workers, and another table's only task waited 60 s.

**Cause.** A task that is too large for some workers was limited to those with the most memory, and any worker that sent heartbeats counted. While that task waited for memory, no later task was placed anywhere.

**Fix.** A worker none of whose attempts has progressed for a lease timeout, or that has failed three times in a row, does not count as the largest until its next success. If a smaller worker then refuses the task as too large, the task returns to the largest and that refusal is no failure. A waiting task reserves only the workers that are large enough for it.

**Tests** (`stagedex-build/tests/integration/scheduler.rs`). `smaller_workers_take_over_from_the_only_large_worker_if_it_stalls_or_keeps_failing`, `task_that_waits_for_a_large_worker_leaves_smaller_workers_to_other_tasks`; `task_that_needs_the_stalled_worker_neither_fails_nor_returns_to_smaller_ones` guards the fix itself.

**Cost.** None without a fault. A task whose model fits only the stalled worker still waits for it, or for another of that size.
