# H123: One unreadable cache file keeps a query node from starting

Found by an independent test by a model.

**Symptom.** The node exited with an error that named no file.

**Cause.** The scan of `--cache-dir` failed at the first file whose metadata is unreadable.

**Fix.** A file that cannot be opened is logged with its path, and removed if that is possible. Its content is loaded again.

**Test.** `test_query_node_starts_with_an_unreadable_file_in_its_cache_directory`.
