# L39: a pattern that matched one partition dropped its value

Found by an independent test by a model.

**Symptom.** `append t incoming/*/data` stored `day` if the pattern matched two days, and null or no column if it matched one. Release 0.3.0 stored it.

**Cause.** The fix of L19 took only the partitions that end an argument, or that the arguments differ in.

**Fix.** Every partition in an argument creates a column in the first append, and fills an existing one later, as in 0.3.0. Nothing distinguishes `day=7/data` from `run=5/export`, and an extra column loses less than a missing one. An update still takes no value from a directory.

**Test.** `test_partition_is_stored_although_a_pattern_matches_only_one`. Three tests that expected such a directory to supply nothing were changed.

**Cost.** A first append from below `run=5/` has the column `run`. An upsert from there is refused if the table has that column and the file has no values for it.

**Follow-up.** Such a directory [replaces no explicit nulls](l59-distant-directory-replaces-nulls.md).
