# P39: a polars result with a `Date64` cannot be written back

Found by a model, which wrote back results of each type while it fixed P33 to P36.

**How it showed.** An update refused the frame of `to_polars`.

**Cause.** polars holds a `Date64` as `Timestamp(ms)`, which `is_convertible` did not accept for it.

**Fix.** A timestamp without a zone converts to `Date64` if it is a whole number of milliseconds.

**Test.** `test_result_is_written_back_unchanged` and `test_object_is_converted_or_refused`.

**Cost.** None.

**Second fix.** Arrow's cast to `Date64` drops the time of day, so the conversion now passes through milliseconds. The client sends pandas' nanoseconds as such: `test_time_of_a_result_can_be_upserted`.
