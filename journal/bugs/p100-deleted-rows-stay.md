# P100: Deleted rows stay in the bucket beyond their limit

Found by independent tests by a model. [Erasure](../erasure.md) has the options and costs.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After 17 replaces with `if_greater`, a data file had a deleted row. | A replace keeps a file whole, and only a rebuild compacted. | A file that two replaces have kept is compacted if it has deleted rows. | `test_nightly_replaces_rewrite_the_file_of_a_deleted_row` |
| After a purge, a new data file had the purged row. | A large update commits its obsolete copies as deleted. | If it was opened before a purge, it gets 503 instead, and its repeat has no such copy. | `test_update_that_precedes_a_purge_stores_no_copy_of_a_purged_row` |
| After an upgrade from 0.4.0, a purged row left after 56 s instead of 30 s. | Retention counted from the first checkpoint. | It also counts from the timestamp of the converted head. | `retention_counts_from_the_last_swap_of_a_release_without_checkpoints` |
| The CronJob stopped compacting once the table had a fourth index. | It named three, and only a build of all indexes compacts. | It names none. | `test_kubernetes_manifests_are_valid_and_their_job_builds` |
