# L24: `NaT` as a `?` value deleted every row

Found by an independent test by a model.

**Symptom.** `delete("day < ?", pandas.NaT)` deleted every row of a table whose dates are strings.

**Cause.** `NaT` is a `datetime`, so it was bound as its text, `NaT`, which sorts after every date.

**Fix.** It is refused, with [the other values that name nothing](l12-bound-values.md).

**Test.** `test_missing_time_deletes_nothing`.

**Cost.** None.
