# P111: files must agree on a struct that exceeds `example_row`

Found by an independent test by a model. It is open.

**Symptom.** A first append of JSON Lines is refused if its first file lacks a struct whose field names exceed 48 KiB, and two later files have different fields of it. The manual said that the first file with values decides.

**Cause.** The command leaves such a column out of `example_row`. Each later part starts from the schema of the first, infers the struct by itself, and the commit finds that the types differ.

**Not fixed.** Nine combinations of fields and types either stored every value or committed nothing, so no result is wrong. A fix needs the example in a request's body. Declaring the column avoids it.

**Test,** expected to fail. `test_later_file_may_omit_fields_of_a_struct_that_exceeds_the_url`.
