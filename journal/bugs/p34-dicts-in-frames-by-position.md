# P34: dicts in a frame need all fields, in order

Found by an independent test by a model.

**How it showed.** An update refused a frame whose dicts all omitted a field, or had another key order than the column.

**Cause.** Struct fields are matched by name only in columns marked `stagedex:inferred`, which those of frames are not. That marker also makes absent columns omitted, so the client cannot just set it.

**Fix.** None was tried, for lack of time. The write is refused, and changes no value.

**Test.** `test_dict_in_a_frame_is_matched_by_name` is expected to fail.
