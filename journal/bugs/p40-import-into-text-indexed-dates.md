# P40: an import widens a column that has a text index

Found by an independent test by a model.

**How it showed.** An import of timestamp strings failed for a text-indexed column of date strings. An append of the same file succeeded.

**Cause.** `inspect_objects` lacks the step of `adapt_schema` that clears `can_widen` of text-indexed columns.

**Fix.** Both call `fix_text_columns`.

**Test.** `test_import_keeps_a_text_indexed_column_of_dates`.
