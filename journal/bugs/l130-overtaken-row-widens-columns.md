# L130: A row that a concurrent write supersedes still widens its columns

Found by an independent test by a model, in the fix of L118.

**Symptom.** An upsert or an upserting import with `if_greater` returned `row_count` 0, yet stored dates became timestamps. A greater row of its key had committed after its comparison. An update of over 1 MiB did the same.

**Cause.** The schema was chosen again if an excluded row began to apply, but not if an applied row no longer did.

**Fix.** A request that would change the latest schema starts over when one of its rows no longer applies. An import repeats its round `select`, unless the tasks without such a row require the same schema by themselves.

**A regression of the fix.** An independent test by a model had a steady writer supersede rows of every task. The import then read its source in each catch-up, and failed after nine selections. A discarded row now causes no third selection (`test_import_selects_at_most_twice_under_steady_writes`).

**Open.** A row that is superseded after the second selection began still widens its columns (`test_row_that_is_superseded_after_the_second_selection_widens_no_column`). Each task could return some of the rows that need its schema, and stay valid while one of them applies. That was not tried.

**Tests.** `test_row_that_a_concurrent_write_supersedes_widens_no_column`, `test_row_that_a_write_supersedes_during_an_import_widens_no_column`, and `test_import_selects_once_if_a_task_without_superseded_rows_widens_the_column`, which guards the exception.

**Cost.** Such a request is written again, and other writers can wait for that, as after a restore. A write that keeps the schema does no further work.

In one run each, 1.2 million rows widened a column while four writers superseded random keys. The build with the fix was a development build, and the earlier one a release build.

| Before; after | Duration, s | Slowest other write, s |
| --- | --- | --- |
| Upsert | 7.9; 15.2 | 0.4; 3.0 |
| Update | 3.8; 12.2 | 0.3; 3.2 |
| Import | 9.2; 10.8 | 0.9; 1.3 |
