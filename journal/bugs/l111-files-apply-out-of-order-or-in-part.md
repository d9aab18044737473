# L111: the files of an upsert apply out of order, or in part

Found by an independent test by a model.

**How it showed.** `upsert t day-2.csv day-1.csv` kept day 1, although the manual promises the order of names. A directory with an invalid third file committed two. Its repeat was then refused, because the first file omits a value that the second had stored.

**Cause.** Only the files within a directory were sorted. Each file was checked only when it was sent, and had a random idempotency key.

**Fix.** Arguments that are not in the order of their names are refused. Sorting them would silently reverse `upsert t old.csv new.csv`.

The command first decodes all files with the node's own code, so an invalid row commits nothing. For that, a table's description names the columns that can still widen. If a later file fails all the same, as for an omitted value or an outage, the error names the command's key, and a repeat with it continues after the committed files.

**Test.** `test_upsert_refuses_arguments_that_are_not_in_the_order_of_names`, `test_directory_with_an_invalid_file_commits_nothing` and `test_directory_upsert_continues_with_the_key_in_its_error` failed without the fix.

**Cost.** Several files are decoded once more, on the client. It copies one Parquet or Arrow file of over 8 MiB at a time to a temporary file.

## Regressions of the fix

Found by an independent test by a model.

**Order.** `upsert t day-9.csv day-10.csv` and `apple.csv Banana.csv` were refused, since names were compared as bytes. The error advised to pass the directory, which applied day 10 first and kept day 9. So did `day-*.csv`.

`name_order.rs` now compares numbers by value, for the arguments and the directories of an upsert or update. A word of the same length in all names still sorts by bytes: a plain natural sort would reorder ULIDs and hexadecimal counters. Arguments may also ignore case. A glob that puts `day-10` before `day-2` is refused. Applying it keeps the older row, and sorting it would reverse a deliberate `log-10 log-9`.

Another test showed that values reorder timestamps of different precisions (`202701091530` followed `20270110`), and ULIDs beside one shorter name. Bytes would reorder a sequence number that gains a digit. So a directory is refused if the two orders differ for neighbours, unless they first differ in a partition's value, or in a number without a leading zero that follows no decimal point, and that gained one digit or had under four: `test_upsert_refuses_a_directory_whose_order_is_ambiguous`.

**The check.** A table without widening columns had the same description as any table of a 0.5.0 node, so the command refused `5.5` for an inferred Int64 column there. A node now always sends `widening_columns`, and without it the command leaves the rows to the node. The description also names the `inferred_partition_columns`, without which the check gave a cast error for `zip=x`, and missed `zip=01234`.

**Test.** `test_upsert_takes_arguments_in_the_order_of_numbers_or_of_a_locale`, `test_numbered_files_of_a_directory_apply_by_value`, `test_upsert_refuses_a_glob_that_puts_10_before_2`, `test_files_widen_a_column_of_a_node_that_omits_widening_columns` and `test_invalid_partition_commits_nothing_and_names_its_remedy` failed without these fixes.

**Rows that do not apply.** The check typed an untyped column by every row, also by one whose key is absent, and so refused a later file of another type. Assuming that no row applies would commit the first file before the refusal of the second. So after a refusal, `edit_check.rs` checks again, and asks the node for the keys of each file that changes the schema, 200 to a query. A valid command sends no query. `test_check_of_files_types_a_column_only_by_applied_rows` shows it.

**What remains.** Under `if_greater`, the check counts a row as applied if only another row of the command supersedes it. It then refuses the command, which has changed nothing. Names whose order is not that of their age, such as US dates or `export(1).csv`, apply in the order of the names.
