# H12: one damaged trailer stopped the file store

Found by an independent test by a model.

**Symptom.** After one bit of a data file's trailer changed, the store did not start.

**Cause.** A damaged trailer makes the key unknown, and without a head a table would seem not to exist.

**Fix.** The key is the trailer's first field. If it still decodes to that of a table's immutable object, the store logs the file and starts without it, and readers report the object as damaged. Otherwise it refuses as before, since the alternative is a wrong answer.

**Test.** `test_file_store_starts_with_a_damaged_trailer`.

**Cost.** None known.
