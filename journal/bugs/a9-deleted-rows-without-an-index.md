# A9: BM25 counted rows that no version had

Found by an independent test by a model.

**Symptom.** Without a text index, an upsert that repeated a key 1,000 times took a score from 2.75 to 0.09. Rows that an overtaken update discarded counted too, and dropping a rebuilt index brought deleted rows back into the statistics.

**Cause.** The segment that a query node builds for an uncovered fragment included its deleted rows, so that one segment served every version.

**Fix.** The segment keeps them, and each query subtracts them from the statistics. The segment holds each value's exact length, summed from its postings, and the deleted documents of the last deletion file. Rewriting fragments in the writer would have left the third case.

The first fix built a segment for each deletion file. A further independent test by a model found that every delete then tokenized its whole fragment again: with 400,000 rows, a commit waited 3 to 4 s instead of 0.04 s, and a node's peak memory grew from 275 to 1,075 MiB.

**Tests.** In `test_text_search.py`: `test_score_ignores_rows_that_an_upsert_replaced_within_itself`, `test_score_after_overlapping_updates_equals_that_after_serial_ones`, `test_drop_of_a_rebuilt_text_index_keeps_the_scores`, `test_delete_does_not_tokenize_unindexed_rows_again`, `test_scores_after_each_delete_equal_those_of_a_table_of_the_live_rows`. The search tests' oracle asserted the bug, and now counts only the deleted rows that the index covers.

**Cost.** Four bytes for each unindexed value, and one pass over a fragment's documents for each new deletion file. Each query intersects its terms' postings with the deleted documents. In one run of the same case on a loaded machine, the median delete took 0.08 s and the peak was 283 MiB. Indexed fragments are unaffected.

## What remained

[A later fix](a9-deleted-rows-of-an-index.md) covers indexed rows too, and replaces the lengths and deleted documents described above. The rest of this file is the state before it.

A row that is deleted after it was indexed counts until its segment is rebuilt, merged or has no live row. When that happens depends on `shard_count`. Keeping emptied segments in the statistics would not remove the dependence, because merges remain.

The one rule without it is that only the version's live rows count. It needs, for each part and state of its deletion files, a cached bitmap of its deleted documents and their exact lengths, which the one-byte norms do not give. Each query then subtracts each term's postings in that bitmap, also for parts that are not loaded. The checker's interval would become its `live` statistics alone. This was done only for unindexed fragments, whose parts are always loaded.

Three fixes for indexed rows were worked through against the code.

| Rule | Obstacle |
| --- | --- |
| Only live rows count | No stored part has exact lengths. They follow only from all of its postings, so a node that reads a part by ranges would read all of it after the first delete, as in [H17](h17-unloaded-parts-of-format-1.md). It needs a new section in the format, and a rebuild. |
| The same, with the lengths from the norms | The norms round lengths above 40 down. The remainder stays in the token count until a merge, so the dependence remains, and dominates once most rows are deleted. |
| Emptied segments stay until the next build | A merge replaces segments by their live fragments, so none would remove these. A table that deletes its oldest rows would keep their text and postings until a full rebuild. |

Every score is within the documented rule, which lets an indexed row count until the next build at the latest.

## Tried and failed

The first rule was then built, with exact lengths in a new section. With 400,000 rows of 80 words, half of them deleted, the best score equalled that of a rebuilt index, and a query took 4 to 6 ms against 3 to 5 ms (one run, debug build, loaded machine). It is not included because of indexes of earlier releases:

- With exact lengths, a node whose cache was smaller than an index of 0.3.0 read all 28 MiB of it after each delete. Estimated lengths avoid that read.
- Existing versions then have other scores and rankings than their release recorded, such as 3.960 instead of 3.980, so `every_released_format_opens` and `archive_of_format_1_opens` fail.

A fix must keep the earlier rule for an index until it is rebuilt.
