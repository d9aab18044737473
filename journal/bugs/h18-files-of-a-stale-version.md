# H18: a node that resumed after a pause failed healthy builds

Found by an independent test by a model.

**Symptom.** Rebuilds failed with `damaged_file` for a file that cleanup had rightly removed.

**Cause.** The node previewed the build on the version that it last saw, and reported any missing file of a shard that it had not loaded as damage of the change.

**Fix.** The writer accepts a report of damage only for a file that its change adds. After any other, it does not wait for that node.

**Test.** `test_node_that_resumes_with_a_swept_version_fails_no_build`.

**Cost.** None known.
