# P37: an offset of over 59 minutes is accepted

Found by an independent test by a model.

**How it showed.** A write and a filter read the offset `+05:99` as `+06:39`. A column could also have it as its zone, and `to_list` then failed.

**Cause.** Arrow's parser limits only the whole offset.

**Fix.** `has_invalid_offset` refuses it in values, filter literals and new column types. In a `string` column, such a value is ordinary text, like any other invalid time.

**Test.** `test_object_is_converted_or_refused`, and the three tests of `test_conversions.py` that name 59 minutes.

**Cost.** A stored string with such an offset now compares as text.
