# L31: a partition came from a path as it was spelled

Found by an independent test by a model.

**Symptom.** `city=Bonn/../rows` got the city Bonn, and a Latin-1 directory name was stored with U+FFFD.

**Cause.** The node split the path without resolving `..`, and the command line sent a lossy form of it. The
fix of L19 had covered `..` in a command's argument, but not in `file_name`.

**Fix.** The node resolves `..`. The command line percent-encodes bytes that are not UTF-8, so the node
refuses them, and only where a column would get them.

**Test.** `test_partition_that_a_path_leaves_supplies_nothing` and
`test_partition_that_is_not_utf8_is_refused`.

**Cost.** None.

**Follow-up.** A further independent test by a model showed that `..` in the argument hid the partitions before it.
The whole name is now resolved in one pass. The test is `parent_segments_in_the_root_are_resolved`.
