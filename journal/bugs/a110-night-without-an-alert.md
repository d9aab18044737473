# A110: A night that ended in `conflict`, or expired while staged, raised no alert

Found by an independent test by a model.

**Symptom.** The table kept yesterday's rows, and `last_import_failed` stayed 0.

**Cause.** Only the state `failed` counted. That suits a build of indexes, whose conflict means that someone else has changed them.
It does not suit an import, or an expiry, which nobody has decided.

**Fix.** An import in `conflict`, and any build that expires while staged, count as failed.

**Test.** `test_import_that_conflicts_or_expires_counts_as_failed`.
