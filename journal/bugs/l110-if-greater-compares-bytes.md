# L110: `if_greater` compared times and numbers in a `string` column as bytes

Found by an independent test by a model.

**Symptom.** `10:00:00.5Z` did not replace `10:00:00Z`, nor a sequence number of 22 digits one of 21. The write got 200.

**Cause.** `compare_order_values`, which all four ways of writing share, used Arrow's order of strings.

**Fix.** Two times compare as in a filter, and two decimal numbers by their values, at any length. A filter still compares numbers in a `string` column as bytes. Refusing a write where the two orders differ was rejected: it would stop a stream at its first longer sequence number. An exponent counts only after a single digit with a decimal point, or with a sign after one, so hexadecimal ids of one width keep their order. The first fix accepted any signed exponent, and a second independent test found that it reversed the clocks `6782451e-0001` and `6782451e-0002`. In a column that mixes numbers or times with other text, the order is not transitive, as for filters.

**Tests.** writer: `times_and_numbers_in_a_string_column_compare_by_value`, `times_and_numbers_compare_by_value_and_other_texts_by_bytes`.

**Cost.** Each comparison of two different strings parses them. Digits that were meant as text, such as `1.10` after `1.9`, were already out of order.
