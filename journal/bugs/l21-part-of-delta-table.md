# L21: A partition of a Delta Lake table was loaded with its deleted rows

Found by an independent test by a model.

**Symptom.** `append t delta/day=1/` stored replaced rows, locally and as an import.

**Cause.** The transaction log was looked for only below the argument.

**Fix.** Every directory above it is checked too. An import skips a prefix that the store forbids it to list,
so that a narrow policy keeps working.

**Test.** `test_part_of_a_delta_table_is_refused`.

**Cost.** An import sends three listings for each level above its source. A single file of such a table is
refused too.
