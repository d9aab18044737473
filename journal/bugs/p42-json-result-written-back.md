# P42: JSON Lines refuse some values of JSON results

Found by an independent test by a model.

**How it showed.** An upsert refused a result with a `Duration(s)` of 2^63 - 1, or with a map whose keys are durations, booleans or nested.

**Cause.** Results spell such a duration as a number, which the fix of L70 refuses. The decoder of JSON cannot read those keys from their text.

**Fix.** None was tried. The write changes no value, whereas undoing the fix of L70 would.

**Test.** `test_json_result_can_be_upserted` is expected to fail.
