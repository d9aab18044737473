# L108: the only record of a CSV file is taken for its header

Found by an independent test by a model.

**How it showed.** Parts without a header, of one record each, were acknowledged with 0 rows. So was a file that `curl -d` had stripped of its line breaks.

**Cause.** The names of the header were checked only against a row.

**Fix.** The header is checked when the file is opened: against the table's columns, or for a new table against its key. For a new table it must also end in a line break.

**Test.** All 12 cases of `test_only_record_is_not_taken_for_a_header` failed without the fix.

**Cost.** CSV without rows is refused if its header has an unknown column.
