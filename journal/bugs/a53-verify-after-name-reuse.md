# A53: a paused `verify` reports a new table of the same name as damaged

Found by an independent test by a model.

**Symptom.** A query node paused in `verify`. The table was dropped, swept, and created again up to the same version number. The node then listed the first table's files as damaged.

**Cause.** Before it reports damage, `verify` checks that its version is still retained. It did so by number, and found the new table's version.

**Fix.** It compares the incarnation too, and answers 410 `expired` if that differs.

**Test.** `test_paused_verify_reports_no_damage_after_the_table_is_created_again`.

**Cost.** None.
