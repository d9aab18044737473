# A103: one field makes a column of numbers or dates text

Found by an independent test by a model.

**How it showed.** One `NaN`, `NA`, `\N` or `Total` made a CSV column a permanent `string`, and `order_by` put 100 before 9. An upsert of `3/4/2024` did the same to a column of dates, whose filters then returned other rows.

**Cause.** Inference took the first field of another kind as proof of text.

**Fix.** It counts the classes of all fields, and refuses the first one that does not fit a majority of numbers or dates. `NaN`, infinity and padded numbers are numbers. A repeated header is refused, as is a column of only `NULL`, `NA` or `NaN`, which would take a later file's numbers for text. `--string-columns` keeps a column as text. [The inference of CSV](../csv-inference.md) has the options.

**Test.** `test_field_that_would_make_numbers_or_dates_text_is_refused`, `test_later_file_cannot_make_dates_text`, `test_first_file_with_an_invalid_record_is_refused` and two cases of `test_ordinary_column_is_inferred` failed without the fix.

**Cost.** Some first files that loaded as text are refused.
