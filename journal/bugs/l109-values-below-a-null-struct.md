# L109: A grouped update stored the values below a null struct

Found by an independent test by a model.

**Symptom.** An Arrow upsert set a struct to null, and an update of one field followed in the same group. The other
fields got the values that Arrow keeps below a null, such as `0.0`, `""` or a value that a mask had hid.

**Cause.** The conversion cleared those slots only if the type needed a cast. Parquet drops them, so only a group,
which reads an earlier write's batch as the stored row, showed them.

**Fix.** Every converted batch has nulls below a null struct, so it equals what its file will hold. Masking in the merge
alone would have left the same trap for each other reader of a batch, such as the filter of a grouped delete.

**Test.** `test_grouped_update_reads_no_value_below_a_null_struct`.

**Cost.** One more copy of a struct column that has nulls.
