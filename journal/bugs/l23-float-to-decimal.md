# L23: A float gained digits in a decimal column

Found by a model while it fixed a related bug.

**Symptom.** 123456789.0 was stored in `Decimal128(38, 18)` as 123456789.000000000818675712.

**Cause.** Arrow's cast multiplies in `f64`, and the check by a cast back made the same error in reverse.

**Fix.** The float passes through its shortest text, as in JSON, and the result is compared with that. A
64-bit integer must be equal.

**Test.** `float_keeps_its_shortest_digits_as_a_decimal`,
`random_numbers_keep_their_value_in_every_pair_of_types`.

**Cost.** This conversion formats each value three times; not measured. A float integer whose shortest digits
are not exact, such as 2^62, is refused.
