# L111: the files of an upsert apply out of order, or in part

Found by an independent test by a model.

**How it showed.** `upsert t day-2.csv day-1.csv` kept day 1, although the manual promises the order of names. A directory with an invalid third file committed two. Its repeat was then refused, because the first file omits a value that the second had stored.

**Cause.** Only the files within a directory were sorted. Each file was checked only when it was sent, and had a random idempotency key.

**Fix.** Arguments that are not in the order of their names are refused. Sorting them would silently reverse `upsert t old.csv new.csv`.

The command first decodes all files with the node's own code, so an invalid row commits nothing. For that, a table's description names the columns that can still widen. If a later file fails all the same, as for an omitted value or an outage, the error names the command's key, and a repeat with it continues after the committed files.

**Test.** `test_upsert_refuses_arguments_that_are_not_in_the_order_of_names`, `test_directory_with_an_invalid_file_commits_nothing` and `test_directory_upsert_continues_with_the_key_in_its_error` failed without the fix.

**Cost.** Several files are decoded once more, on the client. It copies one Parquet or Arrow file of over 8 MiB at a time to a temporary file.
