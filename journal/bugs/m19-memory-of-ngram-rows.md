# M19: the n-grams of a long row exceeded a worker's memory limit

Found by an independent test by a model.

**Symptom.** A worker of 640 MiB reached 836 MiB on a row of 30 MiB with one `¹`, under `ngram3`.

**Cause.** A fix for [A13](a13-text-matches.md) indexed that value twice. Also, a row's memory is [estimated](m11-rows-too-large-for-a-worker.md) only if its worst case does not fit. That was 16 bytes for each byte of text, but one copy of the n-grams of random words already takes 18 to 22.

**Fix.** The second copy is removed. The worst case for n-grams is 51 bytes, which the estimate gives if each byte starts a distinct 5-gram.

**Test.** `test_long_ngram_row_stays_within_the_limit`.

**Cost.** A task reserves more memory for a long n-gram row, so fewer run at once, and tokenizes more such rows twice. Its buffer is written about 4 MiB earlier. Not measured.
