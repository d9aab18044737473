# L73: a named pandas index rounds integers beside a null

Found by an independent test by a model.

**How it showed.** After `set_index` of integers and `None`, 1234567890123456789 was stored as 1234567890123456768.

**Cause.** `reset_index` makes such a level float64.

**Fix.** `_reset_named_index` keeps it as objects, also in a `MultiIndex`.

**Test.** `test_named_index_keeps_integers_beside_a_null`.

**Cost.** None.

**Regressions.** The first fix took an integer name for the position of another level, refused a level with a null beside its equal column, and refused objects with nanoseconds. Levels are now read by position, and stay objects only where pandas would infer floats. Tests: `test_index_levels_with_integer_names_keep_their_values`, `test_index_level_with_a_null_equals_its_column` and `test_named_object_index_is_sent_like_a_typed_one`.
