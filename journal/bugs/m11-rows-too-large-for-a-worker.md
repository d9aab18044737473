# M11: tasks took more memory than their worker had

Found by an independent test by a model.

**Symptom.** A worker of 256 MiB reached 530 MiB on a text row of 30 MiB, 320 MiB in a purge of such rows, and 666 MiB in an import of 10,000 row groups.

**Cause.** A request for more than the worker's capacity was granted as all of it. Only the pages of an import were checked against the limit, and neither a footer nor a compaction's large rows were counted.

**Fix.** One check, `AttemptMemory`'s `check_total_bytes`, compares what a task cannot do without with what the worker has. A task that fails it goes to a larger worker, or fails the build with the memory that it needs.

Refusing by the existing estimates would break builds that work: that of text is a worst case of 16 times the row. So a row that fails the worst case is tokenized once more, to count its tokens and distinct terms (`large_rows.rs`). The costs of both are fitted to the peaks for 30 MiB of random words: 190, 322 and 308 MiB for words of 3, 5 and 8 letters, 403 with `ngram3`, and 571 with `ngram5`. A first estimate of 6.4 bytes a token let `ngram3` exceed the limit. An import counts its footer from the number of column chunks, before decoding it. A compaction counts seven copies of an oversized batch; with five, the worker still reached 262 MiB.

**Test.** `test_text_index_of_a_row_of_30_mib_stays_within_the_limit`, `test_long_row_with_few_terms_is_indexed_on_a_small_worker`, `test_import_of_many_row_groups_stays_within_the_limit`, `test_purge_of_rows_of_30_mib_stays_within_the_limit`.

**Cost.** Builds that exceeded the limit now fail, after three lease timeouts. These are estimates, so a task within about a tenth of the limit may be judged either way; [M24](m24-chinese-without-separators.md) records a larger error.

**Left then, and [since fixed](m11-long-rows-by-real-bytes.md).** With a limit of 433 MiB, a row of 10 MiB under `ngram5` is accepted and reaches 450 MiB. Probably its vocabulary's table has just doubled, while the estimate is linear. A higher cost for each term would refuse it, but also more rows that fit. `test_text_row_whose_vocabulary_has_just_doubled_stays_within_the_limit` showed it, and now passes. The earlier case, 634 to 644 MiB of 600 in `test_text_row_that_almost_fits_its_worker_stays_within_the_limit`, passes since the fix of [H54](h54-fitting-ngram-row-is-refused.md).
