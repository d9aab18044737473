# L17: Parsers turned invalid text into other values

Found by an independent test by a model.

**Symptom.** `2024-01-31T19:00:00-05:00` became the date 2024-02-01, `abc` the bytes `ab 0c`, an unpaired
UTF-16 surrogate U+FFFD, and the partition 16777217 the `Float32` 16777216.

**Cause.** Each relied on a library's parser. The same mistake was in two more cases: whitespace around a time
skipped the check of its precision, and a JSON integer above 2^53 was rounded to `f64` before the check for
`Float32`.

**Fix.** `is_valid_text` covers dates, hexadecimal digits and trimmed times. A partition of a float column
follows the rules of a JSON number. UTF-16 is checked before it is decoded.

**Test.** `crates/stagedex-rows/tests/integration/input/conversions.rs`, whose seeded test sends numbers between 13 types
through Arrow, JSON and partitions, plain and nested.

**Cost.** One more pass over UTF-16 input; not measured.
