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

A row that applied when it was compared, and that a concurrent commit supersedes, still widened its columns: [L130](l130-overtaken-row-widens-columns.md).

**Tests.** `test_excluded_rows.py` failed without the fix, apart from the two cases that guard the restart.

**Cost.** Such a write decodes its input and searches its keys once more, and may survey it once more. A write that keeps the schema does no further work.

**A regression of the fix.** An independent test by a model found that CSV's fields were then classified without the excluded rows, so `3.10` beside a skipped `1.2.3` became 3.1. The kind of a field now follows the whole file, and only the column's type follows the applied rows. `test_skipped_row_of_csv_still_shows_that_its_column_is_text` shows it.

## Repeated keys, and imports

Both were found by independent tests by a model. An upsert without `if_greater` assumed that all its rows apply, although a later row of a key replaces an earlier one. It now takes the same path, without a search.

An import chooses its schema, and writes its fragments, before workers match their keys.

| Option | Verdict |
| --- | --- |
| Fail an import that widens a column and discards a row | It refuses valid imports whose applied rows need the same type. |
| Match the keys of the objects before any fragment is written | Every import would read its source once more, and each catch-up would read it again. |
| Cast the written fragments back | A timestamp has lost the date's spelling. |
| **After the matches, choose the schema again, and rewrite only if it differs** | Chosen |

**Fix.** `row_selection.rs`. The round `select` surveys each part without its discarded rows. If their schema is narrower, `rewrite` writes them again, and their segments follow. Catch-ups keep matching the first fragments, and the commit translates the rows that they discard. If a catch-up makes an excluded row apply, both rounds are repeated.

A `replace` with `if_greater` needs nothing: its result is that of the whole source, followed by the later writes.

**A relative.** A partition directory supplied its value to a file whose only value in that column was in an excluded row. That test now reads all rows.

**Tests.** In `test_excluded_rows.py`, those of an import, `test_superseded_row_of_an_upsert_changes_no_stored_value` and `test_excluded_row_still_keeps_a_partition_from_its_column`; `test_skipped_row_between_deleted_rows_widens_no_column` for a snapshot.

**Cost.** An import that keeps the schema, or discards no row, runs no further task. Otherwise it reads the columns that can widen once more. Only one that had the bug writes and indexes its rows twice.

**Regressions of that fix.** An independent test by a model found that fewer rows can imply another type, not just a narrower one. `NaN` without the superseded `1.5` became text, and the parts of an import disagreed on a type, which failed it. `Input::narrow_schema` now takes a column's selected type only if that can widen to the type of all rows, and decodes the applied rows with it. Otherwise the column has the type of all rows. `test_superseded_row_still_shows_that_a_field_is_a_float` and `test_parts_of_an_import_may_disagree_on_a_type` show it. Such a write, and such a part, is decoded once more.
