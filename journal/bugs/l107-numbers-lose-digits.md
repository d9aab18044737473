# L107: numbers in text lose digits

Found by an independent test by a model.

**How it showed.** After a file with `19.99`, `12345678901234567.89` was stored as 1.2345678901234568e16, and `1e-400` as 0. JSON Lines rounded them in any file. The releases `3.1` and `3.10` became one value. Three barcodes that Excel had saved as `4.00638E+12` became one key.

**Cause.** Only the inference of CSV asked whether a float keeps a number's digits, and it looked at each field alone. An integer column took any exponent.

**Fix.** `number_text.rs` has the rules, and decoding applies them to CSV, JSON Lines, nested values and partitions.

- A float column refuses a number whose digits it would change. JSON is allowed any number of exactly 17 digits: Grisu2 and Java before 19 print some floats with a last digit that is not the nearest, so the strict rule would refuse ordinary exports at random.
- An inferred column of CSV is refused if two of its fields differ only in trailing zeros. Making it text was rejected, since prices would then sort as text (A103). So was taking quoted fields for text, since some writers quote everything.
- An integer column refuses an exponent that stands for omitted digits, in the notations of spreadsheets and of `%g`. R's `1e+05` and Java's `1.5E7` are exact, and stay.

**Test.** `test_later_file_cannot_round_a_number`, `test_json_cannot_round_a_number`, `test_integer_refuses_an_exponent_that_hides_digits` and the case `3.10` of `test_field_that_would_make_numbers_or_dates_text_is_refused` failed without the fix.

**Cost.** See [the inference of CSV](../csv-inference.md#cost).

**What remains.** `3.10` without `3.1` in the same file cannot be told from a price, and is stored as 3.1.
