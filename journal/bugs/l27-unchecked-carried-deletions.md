# L27: a compaction committed a lost or damaged deletion file

Found by an independent test by a model.

**Symptom.** A row was deleted during a purge, and the store lost the deletion file that the leader wrote for the new data file. The purge committed, every query failed, and cleanup later removed the intact version.

**Cause.** The check before a commit did not list these files. No task produces them, so a query node's report of one failed the build.

**Fix.** The leader reads such a file back, checks it again before the commit, and writes a damaged one again.

**Test.** `carried_deletion_file_that_is_lost_before_the_commit_is_written_again` (builds).

**Cost.** Two reads of each such file.
