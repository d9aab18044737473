# P32: `numpy.bool_` is refused as a `?` value

Found by an independent test by a model.

**How it showed.** A boolean from a result frame raised `InvalidInputError` in `where`.

**Cause.** It is neither a `bool` nor a number.

**Fix.** `_format_literal` matches it.

**Test.** `test_numpy_boolean_is_bound_to_a_placeholder`.

**Cost.** None.
