# L16: `to_pandas` rounded integers beside a null

Found by an independent test by a model.

**Symptom.** A 64-bit id came back as a float, and an upsert of the frame stored the rounded value.

**Cause.** pyarrow's default conversion, also in lists and structs.

**Fix.** Such columns get a nullable dtype, and nested integers stay Python integers.

**Test.** `test_pandas_result_keeps_integers_beside_a_null`.

**Cost.** A missing integer is `pd.NA` instead of NaN. The conversion passes through objects; not measured.
