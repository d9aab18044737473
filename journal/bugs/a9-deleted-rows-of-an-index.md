# A9: BM25 scores depended on the shard count

Found by an independent test by a model.

**Symptom.** After the same delete, tables with the same rows had different scores with 1 and with 4 shards.

**Cause.** An indexed row counted until its segment was rebuilt, merged or had no live row. Segments follow the shards.

**Fix.** Each live row of the version counts once, and no other row. Each task subtracts the rows of its segments that are not live in its own shards, so a segment that spans shards needs no deletion file of another node. The norms round lengths above 40 down, so a part now stores the remainders.

The deleted documents of a part are a bitmap in the node's cache, under a key of the part's file and its fragments' deletion files. The first query that needs it computes it from the part and those files, which the shard's owner has loaded. Unindexed fragments use the same code.

An index with a `tokenizer_version` below 3 has no remainders, and keeps the earlier rule until it is rebuilt. So its versions keep the scores that their release gave them. A part that an unreleased commit built with version 3 subtracts the lengths of its norms.

The checker and the differential test now have the exact rule alone. The interval for deleted rows and its widening after a dropped index are gone.

| Rejected, from [the first attempt](a9-deleted-rows-without-an-index.md#tried-and-failed) | Reason |
| --- | --- |
| Estimated lengths for earlier indexes | They change the scores of existing versions, still depend on the split, and need a separate path for format 1. |
| Deleted documents as arrays in the snapshot | About 6 bytes for each deleted row and retained snapshot, outside every budget. |

**Tests.** In `test_text_search.py`: `test_score_after_a_delete_is_independent_of_the_shard_count`, `test_scores_after_each_delete_equal_those_of_a_table_of_the_live_rows`, `test_scores_of_a_large_part_with_deleted_rows_need_no_store` and `test_rebuilt_index_of_an_earlier_release_counts_only_live_rows`. Also `text_segments_that_span_shards_match_brute_force`, and the checker's `text_scores_use_the_statistics_of_the_whole_version`. `every_released_format_opens` is unchanged.

**Cost.** The table has the milliseconds of the step `text_index` for 1,000,000 rows of 5 to 99 words, with randomly deleted rows. Each range covers two alternating runs on a loaded machine, with the median of 41 queries except in the last column. The earlier code was a release build, and the fix an optimized debug build.

| Code | Deleted rows | Two rare words | Three mixed words | The three commonest | First query, rare words |
| --- | --- | --- | --- | --- | --- |
| Earlier | 0 to 50% | 0.09 to 0.16 | 0.16 to 0.23 | 4.5 to 5.6 | 0.15 to 0.20 |
| Fix | 0 | 0.12 to 0.18 | 0.21 to 0.26 | 6.1 to 6.5 | 0.21 to 0.25 |
| Fix | 1% | 0.41 | 0.66 to 0.71 | 6.1 to 6.6 | 7 to 10 |
| Fix | 10% | 0.29 to 0.32 | 1.8 to 2.0 | 8 to 11 | 9 to 11 |
| Fix | 50% | 0.37 to 0.40 | 1.6 to 2.8 | 20 to 29 | 13 to 37 |

- An independent test by a model saw queries of common words go from 5 ms to about 90 ms on 2 million rows with 49% deleted.
- The index grew by 0.35%, and a build reserves 4 more bytes for each value.
- The bitmaps count towards `--cache-size`. Without room for them, every query costs as much as the first. A query's estimated cost omits this work.
- A cold query reads all deletion files of its shards, not only those of its candidates. For unloaded parts with deleted rows, it reads their row numbers and remainders, and requests their lists twice: up to two more round trips.
