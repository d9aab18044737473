# H54: a build refuses an n-gram row that fits its worker

Found by an independent test by a model, as a regression of the fix for [M11](m11-rows-too-large-for-a-worker.md). Open.

**Symptom.** A worker of 256 MiB refuses a row of 10 MiB under `ngram4`, which peaks at 215 MiB on one of 280 MiB. 0.3.0 commits it within 132 MiB.

**Cause.** The fitted constants of `large_rows.rs` overestimate this row.

**Fix.** None tried. The same constants underestimate the row that is left of M11, so lower ones would let more rows exceed the limit.

**Test.** `test_ngram_row_that_fits_its_worker_is_indexed` is expected to fail.
