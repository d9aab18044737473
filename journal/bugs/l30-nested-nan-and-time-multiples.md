# L30: NaN in a cell, and multiples of numpy's time units

Found by an independent test by a model.

**Symptom.** NaN in a list of a pandas cell became null, and a `datetime64[10s]` of 2024 became 1975. The fix
of L15 had covered the five other cases of this find, and the crash M14.

**Cause.** pandas' convention for a missing value was applied at every depth. pyarrow ignores the factor of a
unit.

**Fix.** NaN is kept among the numbers of a list or a field; among strings it still means null. `to_pandas`
therefore returns Python lists for a column in which a list has a null float, since a numpy array would turn
it into NaN. A unit with a factor is refused.

**Test.** `test_nan_among_the_numbers_of_a_cell_is_kept`, `test_pandas_result_keeps_nested_nulls_and_nans` and
`test_values_that_pyarrow_would_misread_are_refused`.

**Cost.** NaN among the integers of a list is refused by an integer column. Speed was not measured.
