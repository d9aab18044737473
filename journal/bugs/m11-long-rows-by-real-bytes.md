# M11, M24, H54: a long text row was sized by a fitted estimate

Found by independent tests by a model. [M11](m11-rows-too-large-for-a-worker.md), [M24](m24-chinese-without-separators.md) and [H54](h54-fitting-ngram-row-is-refused.md) have the earlier fixes.

**Cause.** The estimate was linear in tokens and terms, while tables double, and the phases of a build have different peaks. It was a tenth too low for one row, and twice too high for another.

**Fix.** The estimate is gone. Each buffer of the text build reserves its real size from the thread's account before it grows. A row whose worst case exceeds the worker runs alone, under an account with the worker's whole memory, and so does the merge of its run. Its tokens are still counted first, so that their vector need not double. On a query node, the account is that of the query, load or write.

Normalization held five copies of a text, each up to 11 times as long. It now works in windows.

Two mistakes of the first version refused rows that fit. The pool's headroom for smaller jobs took 21 MiB of a worker that had no other job. And a window of 20 MiB of marks reserved the copies of all three steps of normalization at once.

**Tests.** `test_text_row_whose_vocabulary_has_just_doubled_stays_within_the_limit`, `test_chinese_row_that_fits_its_worker_is_indexed` and `test_append_of_a_long_chinese_row_stays_within_the_limit`.

**Cost.** A row that does not fit is refused only when it reaches the limit, after its task has waited for the whole worker.
