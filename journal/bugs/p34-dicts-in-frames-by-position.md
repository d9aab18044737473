# P34: dicts in a frame need all fields, in order

Found by an independent test by a model.

**How it showed.** An update refused a frame whose dicts all omitted a field, or had another key order than the column.

**Cause.** Struct fields are matched by name only in columns marked `stagedex:inferred`, which those of frames are not. That marker also makes absent columns omitted, so the client cannot just set it.

**Fix.** `align_typed_columns` matches the fields of structs by name under the new marker `stagedex:objects`, which the client gives to a frame's object columns.

**Test.** `test_dict_in_a_frame_is_matched_by_name`, `test_typed_struct_needs_the_fields_of_its_column_in_order` and `test_field_that_all_rows_lack_is_omitted`.

**Cost.** The marker changes the bytes of such a request, so a repeat of one that the 0.3.0 client began gets 409.

**Undone.** At first, an upsert or an update also took an unmarked struct that lacked fields. The 0.3.0 client, pyarrow and polars give null to a field that only some dicts omit, so writes that 0.3.0 refused erased values. They are refused again: `test_typed_struct_that_lacks_a_field_is_refused`. An unmarked struct in another order had the same effect, and is refused again too.
