# L43: a pandas time beyond the standard library was changed

Found by an independent test by a model.

**Symptom.** In dicts, a `Timestamp` of the year 12024 was stored as one of 1972, and a huge `Timedelta` as 0.

**Cause.** pyarrow reads the fields of the base class, which pandas fills with a placeholder for such values.

**Fix.** The client refuses them. In a typed column they are stored exactly.

**Test.** `test_pandas_time_beyond_the_standard_library_is_refused`.

**Cost.** One more check for each time in dicts; not measured.
