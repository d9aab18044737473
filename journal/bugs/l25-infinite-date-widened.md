# L25: widening made an infinite date unreadable

Found by an independent test by a model.

**Symptom.** After a timestamp widened a `Date32` column that held DuckDB's `infinity`, every read of the
column failed with `damaged_file`.

**Cause.** The survey of times recorded only the range of nanoseconds, and a date can also exceed that of
microseconds.

**Fix.** Such a date ends the column's widening, so a later timestamp is refused. A date that 0.3.0 stored
left only the mark of the range of nanoseconds, which `9999-12-31` leaves too. So before a `Date32` column with
that mark widens, the writer or the import's `inspect` task scans it (`stored_dates.rs`), and refuses the write if a
row has such a date. Refusing by the mark alone would have broken tables with `9999-12-31`.

A further independent test by a model showed that an update alone repairs nothing, because filters decode deleted
rows too. So the scan includes those, and the repair, before or after the widening, is an update and then a purge.

**Tests.** `test_infinite_date_keeps_its_column_from_widening`, and
`test_infinite_date_of_format_2_stays_readable_after_an_append_of_a_timestamp` on a store that 0.3.0 wrote.

**Cost.** One scan of the column for each input that widens such a column; not measured. The format is unchanged.
