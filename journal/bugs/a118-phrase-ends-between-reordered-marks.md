# A118: a Myanmar phrase that ends between two marks misses a row

Found by an independent test by a model. It is open.

**Symptom.** A phrase that ends in U+103A misses a row in which U+1037 follows that mark.

**Cause,** by reading. Canonical order puts U+1037 first, so the normalized row no longer has the substring.

**Not tried.** The phrase needs another spelling with the mark between, like those of Lao digraphs, and its highlights must follow.

**Test,** expected to fail. `test_myanmar_phrase_that_ends_between_two_marks_is_found`.
