# L41: an update overwrote one level of a stored `MultiIndex`

Found by an independent test by a model.

**Symptom.** An update with a result of `pd.concat(..., keys=...)` kept `__index_level_0__`, and stored row numbers in `__index_level_1__`.

**Cause.** Only one level of the frame's index was ignored.

**Fix.** If an unnamed level holds integers, all unnamed levels are ignored, so no stored pair mixes two sources. A level of other values that is no column is still refused.

**Test.** `test_update_keeps_every_level_of_the_stored_pandas_index`.

**Cost.** To change the stored levels, send them as columns.
