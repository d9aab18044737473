# M24: Han text without separators exceeds a worker's memory limit

Found by an independent test by a model. Open.

**Symptom.** Under `chinese`, a row of 10 MiB of Han characters without a separator takes a worker of 256 MiB to 395 MiB before the build is refused. 0.3.0 reaches 354 MiB. With spaces, the peak is 124 MiB.

**Probable cause.** `estimate_row_memory` tokenizes the row, and the tokenizer holds jieba's state and all token ranges of a run.

**Fix.** None tried. Splitting the run could change the tokens. A check by the longest run, before tokenizing, needs its own fitted estimate.

**Test.** `test_chinese_row_without_separators_stays_within_the_limit` is expected to fail.
