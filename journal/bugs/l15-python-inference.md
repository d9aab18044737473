# L15: pyarrow's inference changed Python values

Found by an independent test by a model.

**Symptom.** float16 beside an integer was truncated, `NaT` became the year 1, a `Decimal` among dates a date,
`False` among floats 0.0, and polars objects their addresses.

**Cause.** pyarrow infers one type for mixed objects and casts to it unchecked. The client checked only some
times afterwards.

**Fix.** `_values.py` converts the objects of dicts, pandas and polars. It takes lists and structs apart
itself, requires one kind for each leaf, and unifies numbers exactly before pyarrow sees them. Checking
afterwards cannot work, because some mixtures crash pyarrow. Masked numpy elements, and strings beside bytes,
had been changed too.

**Test.** `test_random_pairs_of_types_keep_their_values_or_are_refused` tries every pair of 29 groups of
values in eight nestings and four containers.

**Cost.** On a loaded machine, converting 200,000 lists of 64 floats took 0.6 to 1.4 s in dicts (before: 0.5
to 1.2 s), and 1.3 s in a frame (before: 0.4 to 0.6 s). numpy vectors take 0.2 s, as before. A first version
tested each float of a frame for NaN in Python, and took 3 to 5 s.

**Regressions.** A further independent test by a model found that the rows of a float32 `numpy.memmap` became
float64 lists, because only the exact type `ndarray` kept its dtype, and that `array.array` vectors were refused.
Any array without a masked element now keeps its dtype, and `array`, `deque` and `UserList` are lists. Tests:
`test_rows_of_array_subclasses_keep_their_element_type`, `test_standard_sequence_is_stored_as_a_vector`.
