# A114: one integer of 2^63 or more makes a column of CSV text

Found by an independent test by a model.

**Symptom.** `order_by` gave 100, 18446744073709551615, 5, and `hash > 7` was refused. JSON Lines inferred `UInt64`.

**Cause.** The inference parsed only `i64`, and took a larger integer for a code.

**Fix.** It also parses `u64`. An integer beyond both is still a code, since no inferred type holds it.

**Test.** The case `18446744073709551615` of `test_ordinary_column_is_inferred` failed without the fix.

**Cost.** Such an integer beside a negative one is refused, as in JSON Lines.
