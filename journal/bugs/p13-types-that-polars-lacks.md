# P13: `to_polars` failed on types that polars lacks

Found by an independent test by a model.

**Symptom.** It raised `ComputeError` for the offset +05:30, and panicked for `Decimal256`.

**Cause.** The Arrow types were passed on unchanged.

**Fix.** At any depth, such times become the same instants in UTC, and such decimals become `Decimal128`, or
strings beyond 38 digits.

**Test.** `test_polars_result_has_any_offset_and_decimal`.

**Cost.** None for other types.
