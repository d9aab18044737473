# M14: A numpy integer after a time crashed Python

Found by an independent test by a model.

**Symptom.** Rows with a `numpy.datetime64` and then a `numpy.int64` in one column ended the client's process.

**Cause.** The client passed mixed objects to pyarrow's inference, which crashes on that pair.

**Fix.** That of [L15](l15-python-inference.md): each leaf must have one kind of value before pyarrow sees it.

**Test.** The last case of `test_values_that_pyarrow_would_misread_are_refused`.

**Cost.** That of L15.
