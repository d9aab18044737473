# L107: an empty string of CSV, and NaN in a JSON result, become null

Found by an independent test by a model.

**How it showed.** PostgreSQL and DuckDB write an empty string as `""`, which was stored as null. A row that was read as JSON and upserted lost its NaN and infinite values.

**Cause.** `arrow_csv` does not tell whether a field was quoted. Results wrote null for the floats that JSON lacks.

**Fix.** For an empty field of a `string` or binary column, the record is scanned again for its quotation marks. Results and facets write `"NaN"`, `"Infinity"` and `"-Infinity"`, which input already took. Inference now takes them for floats beside a number, so a result also loads into a new table.

**Test.** `test_quoted_empty_field_is_an_empty_string_in_a_string_column` and `test_json_result_keeps_floats_that_are_not_finite` failed without the fix.

**Cost.** A client of JSON may get a string in a float column. A writer that quotes nulls too, such as pandas with `QUOTE_ALL`, now stores empty strings for them.

## A column without other text

`""` stayed null there, because an empty string keeps a column from becoming a number, and some writers spell null that way.

| Option | Verdict |
| --- | --- |
| Make the column `string` | Later numbers would silently be text (A103). |
| Store `""`, as JSON does | A later file with text would be refused, as it is after dates. |
| Read a stored `""` as null once numbers arrive | It changes a stored value, and every index would have to follow. |
| **Store `""`, and record that the column has had no date** | Chosen |

With the limit `has_only_empty_text`, later text makes the column `string`, and later numbers are refused. A release that drops the field refuses both, as before. If the header and a record have only quoted fields, the writer has no other spelling of null, so `""` stays null there. No reader can tell the two apart in such a file.

`test_quoted_empty_field_is_kept_before_any_other_text` and `test_numbers_after_empty_strings_do_not_become_text` failed without the fix.

**Cost.** pandas with `QUOTE_NONNUMERIC` writes NaN as `""`. If a numeric column has no value in its first file, its later numbers were refused, until [a further fix](l107-ordinary-csv-is-refused.md).
