# L102: imports erased stored values that a request would keep

Found by an independent test by a model.

**Symptom.** A `replace` with `if_greater` erased the values of a column that was added and written while it was staged. An upserting import stored what the same file is refused for as a request: row numbers over a pandas index, a directory of the source's prefix over a column, and null over an omitted struct field.

**Cause.** A replacement checked the missing columns of its base schema, once. Import tasks read every object by the rules of an append.

**Fix.** The one-time check covers the base version. Each task that drops a stored row checks it for all columns that the source lacks, including the added ones, so a later value fails the import only if its row would be dropped. An upserting import reads its objects through the function of an upsert request, and so also accepts a missing column where a request does. Both modes treat a struct field that a row omits as a missing column. The errors name a key.

As for columns, a field that any row omits is checked in all replaced rows, since a data file does not record which of its rows omitted it. An import can therefore fail where the requests would succeed.

**Tests.** `test_replace_erases_no_value_of_a_column_added_meanwhile`, `test_upsert_takes_no_column_from_the_directories_of_its_source`, `test_upsert_does_not_replace_a_stored_index_by_row_numbers`, `test_import_erases_no_struct_field_that_it_omits`, `test_upsert_may_omit_a_column_where_a_request_may`.

**Cost.** A task reads the missing columns of the rows that it drops, where their data file has that column.
