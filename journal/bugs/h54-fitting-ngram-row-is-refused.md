# H54: a build refuses an n-gram row that fits its worker

Found by an independent test by a model, as a regression of the fix for [M11](m11-rows-too-large-for-a-worker.md).

**Symptom.** A worker of 256 MiB refuses a row of 10 MiB under `ngram4`, which peaks at 215 MiB on one of 280 MiB. 0.3.0 commits it within 132 MiB.

**Cause.** Tokenizer version 3 puts a gap after each n-gram, and the inverter kept an occurrence for each gap. The vector of tokens was also copied as it grew. The estimate of `large_rows.rs` had to cover both.

**Fix.** All gaps share one occurrence, and the tokens of an estimated row are allocated once. An n-gram with its gap then counts as 12 bytes instead of 15, and a distinct one as 3 more than before; without those, a row of `ngram5` reached 474 MiB of 465. The finder's row commits within 175 MiB.

Peaks on the smallest worker that accepts each row, in MiB, from one run of a debug build:

| Row | Before | After |
| --- | --- | --- |
| `ngram3`, 30 MiB, one repeated letter | 607 of 576 | 482 of 484 |
| `ngram5`, 30 MiB, words of 8 letters | 638 of 592 | 572 of 587 |
| `ngram5`, 12 MiB, words of 39 letters | 472 of 496 | 474 of 484 |
| `ngram5`, 10 MiB, words of 39 letters | 457 of 443 | 450 of 433 |

The last is what is left of M11.

**Test.** `test_ngram_row_that_fits_its_worker_is_indexed`.

**Cost.** One comparison for each sorted token. Not measured. A task that writes runs keeps the higher estimate, because it also encodes the gaps.

**Regression.** An independent test by a model found that 31.5 MiB under `ngram3`, after 3,000 short rows, then took 570 MiB of 512. The estimate assumed occurrences of 4 bytes, but other rows in the part, or 33 columns, widen them to 8. A long row is now its own step, and the estimate uses the size from `OccurrenceLayout`. That row commits within 439 MiB, at the cost of one more part. `test_ngram_row_with_other_rows_or_columns_stays_within_the_limit` covers both cases.

**Left then, and [since fixed](m11-long-rows-by-real-bytes.md).** A worker of 256 MiB refuses rows that 0.3.0 indexed: 12 MiB of one letter under `ngram3` (within 182 MiB), and 14 MiB of 30 Han characters under `chinese` (121 MiB). Since the fix of [M24](m24-chinese-without-separators.md), it also refuses 6 and 7 MiB of Chinese words, which it had committed within 213 MiB. That fix stays, because 7 MiB of random Han characters took 286 MiB without it. The estimate was not lowered again, as the first reduction let a worker exceed its limit. `test_chinese_row_that_fits_its_worker_is_indexed` showed it, and now passes.
