# L19: A later append dropped a partition

Known to the project, and reproduced by an independent test by a model.

**Symptom.** `region=eu/a.parquet` was appended to a table without that column, and the value was lost.

**Cause.** The command sent a file's whole path, so the service could not tell a partition from any directory
above the data, and ignored unknown ones.

**Fix.** The name of an input marks the end of the argument with `/./`. A partition below it must be a column.
Taking nothing at all from the argument was rejected: a nightly `append sales/day=5/` would fail, or store
nulls from JSON. So the partitions that end the argument fill existing columns in an append.
The pandas index has [its own entry](l19-unnamed-index-of-ids.md).

**Test.** `test_partitions_are_below_the_source`,
`root_of_the_input_supplies_its_partitions`. `partition_fills_its_column_or_is_refused`
replaces a test that expected the value to be dropped.

**Follow-up.** At first those partitions created no column, and a further independent test by a model showed that
`append sales/*` lost `day`. A first append now creates it, as in 0.3.0, and a partition that the arguments do not
all share counts as below them. The tests are `test_first_append_of_a_partition_creates_its_column` and
`test_partition_that_arguments_differ_in_needs_a_column`.

Another such test showed that `append sales/*/data` still lost `day`, because the search for the root stopped at
`data`. The root is now above every unshared partition: `test_partition_above_an_ordinary_directory_is_stored`.

The other partitions of an argument [count again too](l39-partition-above-an-ordinary-directory.md).

**Cost.** A later append of `run=5/` alone still ignores that name if it is no column. That is the remedy for the
refusal.
