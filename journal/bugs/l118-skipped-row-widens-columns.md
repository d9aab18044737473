# L118: A row that `if_greater` skips still widens its columns

Found by an independent test by a model.

**Symptom.** A write returned `row_count` 0, yet stored dates became timestamps, and `""` null. The row of an update whose key was absent did the same, if another row matched.

**Cause.** The schema was widened from all input rows, before they were compared.

| Option | Verdict |
| --- | --- |
| Commit no rows if all are skipped | A request of stale and new rows keeps the bug. |
| Commit the fragments with the narrower schema | Skipped rows are stored as deleted, and filters decode those too. |
| Cast the decoded rows back | A timestamp has lost the date's spelling, and `""`. |
| **Compare first, and decode only the rows that apply** | Chosen |

**Fix.** `excluded_rows.rs`. An update, or an upsert with `if_greater`, that would change the schema first finds the rows that apply. If those need another schema than all rows do, it writes `Input::without_rows` of the others, and keeps their keys. After a concurrent commit it searches those keys in the new fragments, and starts over only if one now applies. All rows are still validated. A group never changes the schema, so it needs nothing.

A row that applied when it was compared, and that a concurrent commit supersedes, still widens its columns. The table then equals the one that the other order of those two writes gives.

**Not fixed: imports.** An upserting import chooses its schema from the objects, and writes fragments before workers match their keys. It would need a further import round without the skipped rows, and then all matches and segments again, also after each recheck. That was not built.

**Tests.** `test_excluded_rows.py` failed without the fix, apart from the two cases that guard the restart. `test_skipped_row_of_an_import_changes_no_stored_value` is expected to fail.

**Cost.** Such a write decodes its input and searches its keys once more, and may survey it once more. A write that keeps the schema does no further work.

**A regression of the fix.** An independent test by a model found that CSV's fields were then classified without the excluded rows, so `3.10` beside a skipped `1.2.3` became 3.1. The kind of a field now follows the whole file, and only the column's type follows the applied rows. `test_skipped_row_of_csv_still_shows_that_its_column_is_text` shows it.
