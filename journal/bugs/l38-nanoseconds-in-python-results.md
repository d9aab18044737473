# L38: Python results changed times in nanoseconds

Found by an independent test by a model.

**Symptom.** `to_pandas` returned nanosecond timestamps and durations in structs and maps as integers. For a
`Time64(ns)` value with nanoseconds, `to_list` truncates it to microseconds, and `to_pandas` raises `ArrowInvalid`.

**Cause.** pyarrow's default conversions. `datetime.time` has no nanoseconds.

**Fix.** `to_pandas` converts such nested columns as `to_list` does, to pandas `Timestamp` and `Timedelta`.

A `Time64(ns)` value with nanoseconds is a `NanosecondTime`, at any depth. It is a subclass of `datetime.time`, as
pandas' `Timestamp` is of `datetime`, so callers keep working, and other values keep their type. Its comparisons and
its text include the nanoseconds, so it is exact as a `?` value. It can be [written back](p29-nanosecond-times-written-back.md).

**Tests.** `test_pandas_result_keeps_nanosecond_times_in_structs_and_maps`, and the tests of times in
`inputs/test_times.py`.

**Cost.** The lists in such a column are Python lists, not numpy arrays. The time was not measured.
