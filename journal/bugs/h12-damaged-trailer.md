# H12: one damaged trailer stopped the file store

Found by an independent test by a model.

**Symptom.** After one bit of a data file's trailer changed, the store did not start.

**Cause.** A damaged trailer makes the key unknown, and without a head a table would seem not to exist.

**Fix.** The store corrects one flipped bit by the trailer's hash. With more damage it refuses as before, since the alternative is a wrong answer. A first fix skipped the file, which caused [L56](l56-import-omits-damaged-trailer.md).

**Test.** `test_file_store_starts_with_a_damaged_trailer`. Its case of two bits is expected to fail.

**Cost.** None known.
