# H101: the catch-ups of a `replace` looped, fell behind, or kept blocking writers

Found by an independent test by a model.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After the drop or change of an index, a staged import ran tasks forever. | The old definition always lacked the kept rows. Its job was dropped from each round, but the other indexes' jobs were replaced again. | Only the jobs of current definitions count as coverage. | `test_staged_replace_becomes_idle_after_the_drop_of_an_index` |
| Under deletes like `id = K AND updated_at <= 5`, each round took longer than the last. | Each filter scanned the source by itself, and the fragments that a group had changed. | A filter that lists keys is tested on the rows of these keys. The others share one scan. The history tests only the removed rows. | `test_filters_that_list_keys_do_not_scan_the_source` |
| Writers waited up to eight more times after the documented 8 and 16 s, each for up to 30 s. | The leader grants every stale commit a reservation. | An import releases that at once. | `slow_upsert_delays_writers_at_most_twice` |
| An earlier rebuild that compacted ended the import in `conflict`. | Segments of kept rows covered the compacted files. | The history lists those files. A job that covers one is omitted, and its rows are indexed again. | `test_rebuild_that_compacts_kept_rows_does_not_end_a_replace` |
| A staged query timed out after one write. | It waited for the backoff, which is 1/32 of the time since staging. | The node that runs it asks the leader for a catch-up. | None: the backoff exceeds the default timeout after 16 minutes. The tester's script had 3 answers of 1.3 s. |

With only two reservations, the first must not be spent on the backlog of the query tier's loading, which can be minutes of writes. So the import first repeats its round while that takes over 4 s and shrinks by a quarter. In the last reservation, it commits even if the tier has not loaded that round's files within 4 s, since a release would fail the import.

A catch-up on demand had been rejected because each scanned the source. After [H113](h113-replace-at-full-size.md) it does not. A shorter backoff was not built: it would store a whole change for each refresh, whether or not anyone queries.

**Cost.** An import whose last round takes over 16 s under steady writes now fails, where it could commit by stopping the writers for longer. A delete by a filter without keys still scans its columns of the source, once in each round. Each staged query after a write stores a list of all files.
