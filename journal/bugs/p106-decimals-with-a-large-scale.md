# P106: A float column refused ordinary prices of a decimal type with a large scale

Found by an independent test by a model.

**Symptom.** `Float64` refused 0.07 as `Decimal(38, 18)`, and `Float32` refused 19.99 as `Decimal(38, 9)`.

**Cause.** The check cast the float back by multiplying in `f64`, which invents digits.

**Fix.** The cast goes through text and the check compares digits, as in the other direction.

**Test.** `test_float_column_takes_prices_of_a_decimal_type_with_a_large_scale`.

**Cost.** This conversion formats and parses each value.
