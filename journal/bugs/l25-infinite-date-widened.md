# L25: widening made an infinite date unreadable

Found by an independent test by a model.

**Symptom.** After a timestamp widened a `Date32` column that held DuckDB's `infinity`, every read of the
column failed with `damaged_file`.

**Cause.** The survey of times recorded only the range of nanoseconds, and a date can also exceed that of
microseconds.

**Fix.** Such a date ends the column's widening, so a later timestamp is refused. A date that 0.3.0 stored
left no such mark, so that column can still widen. Overwriting the date with an update repairs it.

**Test.** `test_infinite_date_keeps_its_column_from_widening`. The remainder is the expected failure
`test_infinite_date_of_format_2_stays_readable_after_an_append_of_a_timestamp`, on a store that 0.3.0 wrote.

**Cost.** None. The format is unchanged.
