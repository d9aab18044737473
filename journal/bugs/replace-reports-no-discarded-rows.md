# A `replace` with `if_greater` did not report the source rows that it discarded

Found by an independent test by a model.

**Symptom.** An `update` after the export keeps the whole stored row, so rows whose price is streamed never got the source's new title. The import printed only the table's row count.

**Cause.** The leader knew the discarded rows, and reported nothing.

**Fix.** The outcome of an import stores their number, which its status and the command report as `discarded_row_count`. The rows still stay whole: merging the columns of an update into the source's row would be a new feature, and the history does not record which columns an update set. The script that found this expects the new titles, and so still fails.

**Tests.** `test_command_reports_the_discarded_rows`, `test_replace_decides_on_all_rows_of_a_key`.

**Cost.** None.
