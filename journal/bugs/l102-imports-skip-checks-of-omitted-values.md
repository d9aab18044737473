# L102: imports erased stored values that a request would keep

Found by an independent test by a model.

**Symptom.** A `replace` with `if_greater` erased the values of a column that was added and written while it was staged. An upserting import stored what the same file is refused for as a request: row numbers over a pandas index, a directory of the source's prefix over a column, and null over an omitted struct field.

**Cause.** A replacement checked the missing columns of its base schema, once. Import tasks read every object by the rules of an append.

**Fix.** The one-time check covers the base version. Each task that drops a stored row checks it for all columns that the source lacks, including the added ones, so a later value fails the import only if its row would be dropped. An upserting import reads its objects through the function of an upsert request, and so also accepts a missing column where a request does. Both modes treat a struct field that a row omits as a missing column. The errors name a key.

As for columns, a field that any row omits is checked in all replaced rows, since a data file does not record which of its rows omitted it. An import can therefore fail where the requests would succeed.

**Tests.** `test_replace_erases_no_value_of_a_column_added_meanwhile`, `test_upsert_takes_no_column_from_the_directories_of_its_source`, `test_upsert_does_not_replace_a_stored_index_by_row_numbers`, `test_import_erases_no_struct_field_that_it_omits`, `test_upsert_may_omit_a_column_where_a_request_may`.

**Cost.** A task reads the missing columns of the rows that it drops, where their data file has that column.

## Regression of the fix

Found by an independent test by a model. The fix added a field to two positional messages of the build log, so every import that 0.5.0 had staged or was running failed after the upgrade with "cannot decode". Both now decode without that field, as does the earlier form of the column check. The logged comparisons of 0.5.0 hold decisions on single rows, so an import that has one ends with an error that names `stagedex build retry`. An upserting import that continues keeps 0.5.0's rules for the objects of a round that 0.5.0 planned. Tests: `written_rows_of_0_5_decode_without_omitted_fields`, `resolved_rows_of_0_5_ask_for_a_retry`; the upgrade itself was run with the released program.
