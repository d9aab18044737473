# L106: A staged appending import survived a restore

Found by an independent test by a model.

**Symptom.** An operator deleted a day, staged its import, and restored the version before the delete. The import stayed
staged, and its publication doubled the day's rows.

**Cause.** It committed by the rules of an append, which conflicts with nothing.

**Fix.** An appending import with `publish: manual` ends in `conflict` after a restore or a `replace`, like every other staged
build. The commit and staged queries check that themselves. An import that publishes itself remains an append request: it is
ordered after a restore that it overlaps.

A restore of only the indexes ends it too, as it ends every build, although no row can have returned.

**Test.** `test_staged_append_ends_when_its_rows_may_have_returned`.
