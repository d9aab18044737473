# P24: an update of a table keyed by the pandas index was refused

Found by an independent test by a model.

**Symptom.** With `key="__index_level_0__"`, `update(frame * 2)` got 400 for a missing key.

**Cause.** The fix of [L41](l41-update-overwrites-the-pandas-index.md) removed the frame's index even if it was the key.

**Fix.** An index that holds the key is kept, with all its levels.

**Test.** `test_update_takes_its_keys_from_the_pandas_index`.

**Cost.** None.
