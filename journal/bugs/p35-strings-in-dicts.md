# P35: time, decimal and duration columns refuse strings in dicts

Found by an independent test by a model.

**How it showed.** `add` refused `"09:30:00"` for a time column, which JSON Lines may have.

**Cause.** `is_convertible` accepts text only for dates and timestamps.

**Fix.** Text in any format converts to these types, under the checks of JSON. A duration must have the spelling of results, such as `PT5S`; digits alone have no unit.

**Test.** `test_string_in_a_dict_converts_to_its_column` and `test_object_is_converted_or_refused`.

**Cost.** None.

**Second fix.** pyarrow leaves an empty string below a null struct, which was converted and refused. `clear_unused_slots` now makes it null first: `test_string_field_of_a_null_struct_is_ignored`.
