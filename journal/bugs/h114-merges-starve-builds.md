# H114, H102: merges kept every build and import from getting a lease

Found by independent tests by a model.

**Symptom.** Beside a large append, a rebuild with over 100 ready tasks completed none for 12 s. Beside one-row writes to 64 tables, an import of three rows got no attempt in 60 s, on a worker that used 8% of a core.

**Cause.** The tasks of `auto_index` and of writers' segments had the highest priority, without a limit. One on each thread leaves a small build no vacancy, and two leave none to any build, although they mostly wait for the store.

**Fix.** At most half as many merges as the fleet has threads precede builds (`scheduler/merge_share.rs`). Further ones occupy their slots with a priority below every build's, so they still fill an idle fleet, and a build that arrives gets leases at once. While a build runs, they take only idle threads. If one thread or its memory cannot hold both, they take turns.

| Option | Why not |
| --- | --- |
| A limit only while a build has ready tasks (not built) | Merges would fill all slots between two stages of the build. |
| A low priority for the processor too (not built) | A writer waits for its slowest task, which a whole stage could then starve. |

**Tests.** `merges_and_a_build_both_progress_whichever_starts_first`, `only_task_of_a_build_starts_although_merges_never_end` and `merges_take_at_most_half_of_the_threads_of_a_running_build`.

**Cost.** Beside a build that fills the fleet, a large append has one task for every second thread, where it had up to four for each.
