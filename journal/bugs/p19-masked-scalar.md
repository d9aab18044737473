# P19: Python refused a masked scalar beside numbers

Found by an independent test by a model.

**Symptom.** `numpy.ma.masked` in a dict raised an error, also in 0.3.0, although masked elements are documented as null.

**Cause.** Its type is an array's, so it counted as a list.

**Fix.** It is a null, like `NaT` and `NA`.

**Test.** `test_masked_scalar_is_null`.

**Cost.** None.
