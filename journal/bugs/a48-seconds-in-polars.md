# A48: `to_polars` wraps huge numbers of seconds

Found by an independent test by a model.

**How it showed.** A duration of 2^63 - 1 s became -1 s.

**Cause.** polars converts seconds to milliseconds without a check.

**Fix.** `_choose_polars_field` has pyarrow convert them, which raises `ValueError` on overflow.

**Test.** `test_polars_result_does_not_wrap_seconds`.

**Cost.** None.
