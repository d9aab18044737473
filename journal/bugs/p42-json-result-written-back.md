# P42: JSON Lines refuse some values of JSON results

Found by an independent test by a model.

**How it showed.** An upsert refused a result with a `Duration(s)` of 2^63 - 1, or with a map whose keys are durations, booleans or nested.

**Cause.** Results spell such a duration as a number, which the fix of L70 refuses. The decoder of JSON cannot read those keys from their text.

**Fix.** Results spell every duration as a string. A map's key is parsed as a value of its type, by [the conversion of all other values](../value-conversion.md).

**Test.** `test_result_in_each_format_is_written_back_unchanged`.
