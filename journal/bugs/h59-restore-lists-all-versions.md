# H59: a damaged chunk of versions delays the restore of an intact version

Found by an independent test by a model.

**Symptom.** The restore of a queried table took 10 s. 0.3.0 has it too.

**Cause.** To prepare the restore, a query node listed all versions, which failed. The leader waited for it.

**Fix.** The node reads only the restored version's record (`TableReader::find_version`).

**Test.** table: `version_chunk_with_the_content_of_its_predecessor_stops_only_the_sweep` checks that read. No test measures the restore's duration.

**Cost.** None.
