# L41: an update refused an index of 64-bit ids

Found by an independent test by a model.

**Symptom.** An update whose frame had its ids as an unnamed index too got 400, if the table had no column `__index_level_0__`.

**Cause.** The index was removed only for a table with that column. Otherwise it reached the check for row numbers that [L19](l19-unnamed-index-of-ids.md) added.

**Fix.** An update removes it for any table.

**Test.** `test_update_ignores_a_pandas_index_of_large_ids`.

**Cost.** One more read of the schema of an input that has such an index; not measured.
