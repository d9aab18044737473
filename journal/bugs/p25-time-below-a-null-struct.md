# P25: the unused time below a null struct was refused

Found by an independent test by a model.

**Symptom.** Valid Arrow input got 400, "null cannot be stored exactly", if the slot below a null struct held no time of day.

**Cause.** The check of [L44](l44-time-outside-a-day.md) read each leaf without the nulls of its parents.

**Fix.** A column that fails the check is checked again without the slots below nulls.

**Test.** `test_time_below_a_null_struct_is_not_checked`.

**Cost.** A copy of such a column; not measured.
