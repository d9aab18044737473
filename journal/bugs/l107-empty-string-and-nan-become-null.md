# L107: an empty string of CSV, and NaN in a JSON result, become null

Found by an independent test by a model.

**How it showed.** PostgreSQL and DuckDB write an empty string as `""`, which was stored as null. A row that was read as JSON and upserted lost its NaN and infinite values.

**Cause.** `arrow_csv` does not tell whether a field was quoted. Results wrote null for the floats that JSON lacks.

**Fix.** For an empty field of a `string` or binary column, the record is scanned again for its quotation marks. Results and facets write `"NaN"`, `"Infinity"` and `"-Infinity"`, which input already took. Inference now takes them for floats beside a number, so a result also loads into a new table.

**Test.** `test_quoted_empty_field_is_an_empty_string_in_a_string_column` and `test_json_result_keeps_floats_that_are_not_finite` failed without the fix.

**Cost.** A client of JSON may get a string in a float column. A writer that quotes nulls too, such as pandas with `QUOTE_ALL`, now stores empty strings for them.

**What remains.** `""` is still null in a column that has had no text yet. An empty string would keep it from becoming a number, and the writers that quote everything produce such columns. `test_csv_column_of_only_empty_strings_keeps_them` is expected to fail.
