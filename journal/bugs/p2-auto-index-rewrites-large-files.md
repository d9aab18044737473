# P2: `auto_index` rewrote a large file for every few rows

Found by an independent test by a model.

**Symptom.** 40 one-row appends added 280 MiB to a bucket of 46 MiB.

**Cause.** Every fragment and segment of under 16,384 rows counted as tiny, whatever its bytes, so each merge's result was a source of the next.

**Fix.** A fragment of over 256 KiB, or a segment of over 4 MiB of rows, joins a merge only with at least as many other bytes. The same appends now add 1 MiB. With the rule for fragments alone they added 142 MiB, because the segment was still built again. With 256 KiB for segments too, small tables no longer merged into one segment, which the fault tests of merges rely on.

**Test.** `test_one_row_appends_do_not_multiply_the_size_of_the_bucket`, `large_item_is_merged_only_with_as_many_other_bytes`.

**Cost.** A shard can have a few more small fragments and segments: one for each doubling above those sizes. `auto_index_rewrites_a_large_segment_only_for_as_many_other_bytes` has the exact counts.
