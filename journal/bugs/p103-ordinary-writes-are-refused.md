# P103: ordinary writes are refused

Found by independent tests by a model.

| Input | Fix | Test |
| --- | --- | --- |
| CSV with semicolons, or lines that end in CR | The header decides both. | `test_file_of_a_spreadsheet_reads_like_a_clean_one` |
| A header in another case | A name that the table lacks stands for the only column that differs just in case. A new table does that for its key. | `test_header_names_the_columns_in_any_case` |
| 19.99 after a first `Decimal("9.99")` | The client sends a precision of 15, or 38 if the values need more, not pyarrow's least. A constant 38 made JSON results strings. The first values still fix the scale. | `test_column_of_python_decimals_accepts_a_later_value_with_more_digits` |
| An export whose first file omits a null field of a struct | The command passes a value of each such field as `example_row`. A name would not do, since a field of nulls cannot widen. | `test_first_file_may_omit_a_null_field_of_a_struct` |
| Text after a first frame whose column is all NaN | **Open.** pandas gives an empty column `float64`. Sending it as nulls was undone: an independent test by a model found that integers then made it an `Int64` that refused a later 7.5, and that numeric filters failed until then. | `test_column_that_is_empty_in_the_first_frame_takes_text`, expected to fail |

**Numbers among semicolons.** Spreadsheets write semicolons where `1.234` is a thousand, but pandas writes them beside decimal points. `19,99` and `2.5` have one reading as numbers, and are taken. `1,234` and `1.234` have two, and are refused. Deciding them by other fields would fail in a later file that has none.

An independent test by a model found that the first fix stored `1.250.000` and `01.02.2024` as text, since both counted as codes, and the list `38,40` as 38.4. Among semicolons the first two now count as a formatted number and a date, which are refused. A column without a type whose fractions are all pairs of integers is refused too. That includes short lists of prices; the header's semicolons cannot decide, and a guess would lose the zero. Test: `test_ambiguous_column_among_semicolons_is_refused`.

**The example of an omitted field.** The same test found that it kept `"NaN"` beside a number, and that 900 text fields exceeded the URL. A field that needs a float now has 0.5, and any text one short word. The largest columns leave an example of over 48 KiB, so their first file with values must have every field. Tests: `test_omitted_field_is_a_float_if_any_of_its_values_is` and `test_first_file_may_omit_a_struct_of_many_fields`.

**Tabs** stay refused. PostgreSQL and MySQL write them with backslash escapes and `\N`, which RFC 4180 would store as text.

## Not fixed

Both have an expected failure in `test_input_issues.py`.

- **A retired column.** Parquet and Arrow must have each original column, which catches an export that has lost one. The schema does not record that a column has only nulls, and dropping one would be a new feature.
- **The repeat of a first `add` of a filtered frame.** The client refuses an unnamed index once the table has a column for it, and no route tells whether an idempotency key has committed. The error now says that such a repeat needs `index=True`.
