# M24: Han text without separators exceeds a worker's memory limit

Found by an independent test by a model.

**Symptom.** Under `chinese`, a row of 10 MiB of Han characters without a separator takes a worker of 256 MiB to 395 MiB before the build is refused. 0.3.0 reaches 354 MiB. With spaces, the peak is 124 MiB.

**Cause.** The tokenizer listed all tokens of a run before it emitted one, in every script without spaces. Under `default`, 20 MiB of Han took 340 MiB. Also, as in [M19](m19-memory-of-ngram-rows.md), the worst case of 16 bytes for each byte of text is too low for `chinese`, so a row of 8 MiB was never estimated, and took 322 MiB even with spaces.

**Fix.** A row's run is tokenized in windows of 1,024 clusters, each with the 12 that follow it, which gives the same tokens. A long row that is not ASCII has the worst case of n-grams. The three rows now peak at 118 (refused), 161 (committed) and 111 MiB (refused). `chinese` of versions 1 and 2 keeps whole runs, on which jieba's words depend, until its index is rebuilt.

**Tests.** `test_chinese_row_without_separators_stays_within_the_limit`, `windows_have_the_tokens_of_the_whole_run`.

**Cost.** A task reserves more memory for a long row that is not ASCII, and tokenizes more such rows twice. The estimate is high for millions of distinct terms: a worker of 256 MiB now refuses 5 MiB of random Han characters with spaces, which it committed within 210 MiB. By the estimate, they need a limit of 285 MiB.

**Marks.** A second independent test found that one Thai letter with 20 MiB of tone marks took 400 MiB of 256, because one cluster was never split. A window now also ends after 255 consecutive marks, which gives the same tokens, and the row commits within 151 MiB (`test_row_of_consecutive_marks_stays_within_the_limit`).

**Left then, and [since fixed](m11-long-rows-by-real-bytes.md).** Only a worker refused a row by its estimate. Under `chinese`, an append of 20 MiB of Han characters took a query node to 664 MiB of 640, against 962 before the windows and 669 in 0.3.0 (one run each). `test_append_of_a_long_chinese_row_stays_within_the_limit` showed it, and now passes. [H54](h54-fitting-ngram-row-is-refused.md) lists the rows that were refused although they fit.
