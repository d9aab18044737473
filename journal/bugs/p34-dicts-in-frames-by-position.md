# P34: dicts in a frame need all fields, in order

Found by an independent test by a model.

**How it showed.** An update refused a frame whose dicts all omitted a field, or had another key order than the column.

**Cause.** Struct fields are matched by name only in columns marked `stagedex:inferred`, which those of frames are not. That marker also makes absent columns omitted, so the client cannot just set it.

**Fix.** `align_typed_columns` matches the fields of all Arrow and Parquet structs by name. A field that the type lacks is omitted in an upsert or an update, like a column. An append, a list and a map would store null for it, so they allow that only under the new marker `stagedex:objects`, which the client gives to a frame's object columns.

**Test.** `test_dict_in_a_frame_is_matched_by_name`, `test_typed_struct_is_matched_by_name` and `test_field_that_all_rows_lack_is_omitted`.

**Cost.** The marker changes the bytes of such a request, so a repeat of one that the 0.3.0 client began gets 409.
