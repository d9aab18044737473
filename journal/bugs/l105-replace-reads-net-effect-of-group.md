# L105: `replace` read a group's net effect

Found by an independent test by a model.

**Symptom.** A delete by filter and an upsert of its key shared a group. A `replace` with `if_greater` revived the source's row, or ended in a false conflict. A plain `replace` brought back a key that one group had written and deleted.

**Cause.** A removed row counted as replaced if its version had a new row of the key. `write_version` rose only if fragments had changed.

**Fix.** A group applies its filters first, to stored rows only, so the history task applies them again to the fragments that lost rows, and knows which rows they deleted. That also works for the versions of 0.5.0. A key is raised if its greatest new row exceeds its replaced ones, so an append in the group of an upsert is no conflict. Any write with a `row_count` raises `write_version`.

**Tests.** `test_replace_sees_the_delete_of_a_group_that_writes_the_key_again`, `test_group_without_net_change_is_a_write`, and the groups of `test_all_ways_of_writing_equal_the_model`.

**Cost.** For a group with filters and new rows, the history task repeats their scans, of at most 4 MiB each.
