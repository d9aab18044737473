# L73: a named pandas index rounds integers beside a null

Found by an independent test by a model.

**How it showed.** After `set_index` of integers and `None`, 1234567890123456789 was stored as 1234567890123456768.

**Cause.** `reset_index` makes such a level float64.

**Fix.** `_reset_named_index` keeps it as objects, also in a `MultiIndex`.

**Test.** `test_named_index_keeps_integers_beside_a_null`.

**Cost.** None.
