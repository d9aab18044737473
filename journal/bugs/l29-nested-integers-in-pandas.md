# L29: `to_pandas` rounded nested integers

Found by an independent test by a model.

**Symptom.** A 64-bit integer in a list or a struct came back as a float if another was null.

**Cause.** pyarrow converts such values to floats. The nullable dtypes of [L16](l16-to-pandas-integers.md) apply only to whole columns.

**Fix.** Nested integers stay Python integers.

**Test.** The columns `items` and `entry` of `test_pandas_result_keeps_integers_beside_a_null`.

**Cost.** That of L16.
