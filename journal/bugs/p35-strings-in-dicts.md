# P35: time, decimal and duration columns refuse strings in dicts

Found by an independent test by a model.

**How it showed.** `add` refused `"09:30:00"` for a time column, which JSON Lines may have.

**Cause.** `is_convertible` accepts text only for dates and timestamps.

**Fix.** None was tried, for lack of time. The write is refused, and changes no value.

**Test.** `test_string_in_a_dict_converts_to_its_column` is expected to fail.
