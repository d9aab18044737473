# L61: a numpy array without dimensions is iterated

Found by an independent test by a model.

**How it showed.** `np.array("abc")` was stored as `["a", "b", "c"]` in a new column, and such an array of a dict as the list of its keys. 0.3.0 refused both.

**Cause.** `tolist` returns the value itself for such an array, and `_convert_lists` took it for a list.

**Fix.** It is refused, and the error names `item()`.

**Test.** `test_zero_dimensional_array_is_refused`.

**Cost.** One more pass over a column's arrays, unless they are all numeric.
