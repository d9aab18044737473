# A9: BM25 counted rows that no version had

Found by an independent test by a model.

**Symptom.** Without a text index, an upsert that repeated a key 1,000 times took a score from 2.75 to 0.09. Rows that an overtaken update discarded counted too, and dropping a rebuilt index brought deleted rows back into the statistics.

**Cause.** The segment that a query node builds for an uncovered fragment included its deleted rows, so that one segment served every version.

**Fix.** It omits them, and its cache key includes the deletion file. Rewriting fragments in the writer would have left the third case.

**Tests.** In `test_text_search.py`: `test_score_ignores_rows_that_an_upsert_replaced_within_itself`, `test_score_after_overlapping_updates_equals_that_after_serial_ones`, `test_drop_of_a_rebuilt_text_index_keeps_the_scores`. The search tests' oracle asserted the bug, and now counts only the deleted rows that the index covers.

**Cost.** After a delete, update or upsert, the next text query tokenizes each changed fragment that no text index covers again. Not measured. Indexed fragments are unaffected.

## What remains

A row that is deleted after it was indexed counts until its segment is rebuilt, merged or has no live row. When that happens depends on `shard_count`. Keeping emptied segments in the statistics would not remove the dependence, because merges remain.

The one rule without it is that only the version's live rows count. It needs, for each part and state of its deletion files, a cached bitmap of its deleted documents and their exact lengths, which the one-byte norms do not give. Each query then subtracts each term's postings in that bitmap, also for parts that are not loaded. The checker's interval would become its `live` statistics alone. This was not attempted.
