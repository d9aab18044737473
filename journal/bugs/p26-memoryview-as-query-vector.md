# P26: a `memoryview` of floats was refused as a query vector

Found by an independent test by a model.

**Symptom.** `vector(memoryview(array("f", ...)))` and `vector(ndarray.data)` raised `InvalidInputError`.

**Cause.** The fix of [A30](a30-frame-as-query-vector.md) took every `memoryview` for binary data.

**Fix.** Only a view of unsigned bytes or characters is refused.

**Test.** `test_vector_may_be_a_memoryview_of_numbers`.

**Cost.** None.
