# A120: A `strong` query of a staged `replace` misses a commit that changed no row

Found by an independent test by a model.

**Symptom.** A column was added while a `replace` with `if_greater` caught up. A later staged query read the version before that, and refused the column, if a row was written while it waited.

**Cause.** The query waited for a resolution of the rows that it had first seen, and then read the resolved version. That can precede the version that it had first seen.

**Fix.** It reads the later of the two. They then have the same rows, so the resolution applies to both, and the query waits no longer.

**Test.** `test_strong_query_that_waits_for_a_catch_up_sees_an_earlier_new_column`.

**Cost.** None.
