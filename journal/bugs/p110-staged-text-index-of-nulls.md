# P110: A timestamp in a column of nulls fails its staged text index

Found by an independent test by a model.

**Symptom.** The column became a timestamp, and the build failed. Under a committed index it stays text.

**Cause.** A writer fixed the type of a text column only for committed indexes. A running build had the same fault, for a shorter time.

**Fix.** The head lists the columns without a type that each open build gives a text index. Writers get them when their transaction opens, and imports read them from the head. Both treat them like the columns of a committed text index.

The submission could instead commit a schema in which the column is text. That needs no new field, but adds a version, and an aborted build would always have changed the table.

**Tests.** The last three of `test_staged_changes.py`.

**Cost.** While the build is open, the column takes only text. If any row is written meanwhile, it stays text after an abort.

**Open.** A write that began before the submission can still give it another type, which fails the build with that cause. `test_write_that_precedes_a_staged_text_index_keeps_a_column_of_nulls_text` shows it.
