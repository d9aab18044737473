# L41: an update with a categorical index overwrote the stored pandas index

Found by an independent test by a model.

**Cause.** An update ignores an unnamed index of integers, but a `CategoricalIndex` of integers arrives as a dictionary.

**Fix.** The type of a dictionary's values counts.

**Test.** `test_update_ignores_a_categorical_pandas_index_of_integers`.

**Cost.** None.
