# P105: The first fraction breaks a filter on two columns

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** `price < list_price` got 400 once one of them had widened to a float.

**Cause.** A comparison of columns requires equal domains.

**Test.** One with this ID in `python/tests/known_issues`, which is expected to fail.
