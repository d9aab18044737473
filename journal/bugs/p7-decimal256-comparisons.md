# P7: filters refused to compare `Decimal256`

Found by an independent test by a model.

**Symptom.** `price > 2` got 400 on a column that input accepts.

**Cause.** Filters compare numbers as 128-bit integers, and had no domain for the type.

**Fix.** Up to 38 digits, it is an ordinary decimal. Wider values become byte strings with the same order, which filters, codes and scalar indexes already handle as text.

**Test.** `test_decimal256_column_can_be_compared`, `test_decimals_of_76_digits_compare_exactly`.

**Cost.** Such a column can now also have a scalar index, which 0.3.0 cannot use.
