# P23: an index restore committed a vector index with a damaged refine file

Found by an independent test by a model. 0.3.0 has it too.

**Symptom.** A vector index was dropped, and one of its refine files was damaged. An `indexes_only` restore succeeded, and vector queries, which had worked by a scan, got `damaged_file`.

**Cause.** A restore relied on query nodes to find damage, and they do not load refine files before a commit.

**Fix.** The writer verifies the derived files of each column that regains a vector index. It does not read those of a column that has one: that would delay every return from a bad rebuild.

**Test.** `test_index_restore_refuses_a_damaged_refine_file`.

**Cost.** Such a restore reads those files once. Not measured.
