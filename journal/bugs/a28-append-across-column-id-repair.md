# A28: an append that was open during the repair of column ids was misindexed

Found by an independent test by a model.

**Symptom.** Its rows were not the nearest hits of their own vectors, also after a rebuild.

**Cause.** Its recorded schema still gave two columns one id, so its refine files were attached to the wrong column.

**Fix.** The commit omits the derived files and the vector segments of each column whose id is ambiguous in the rows' schema, as the repair does. `auto_index` or the next rebuild covers the rows.

**Test.** table: `append_that_was_open_during_the_repair_commits_nothing_of_a_reused_column_id`.

**Cost.** None known.
