# L53: Python results dropped the time of a `Date64`

Found by an independent test by a model.

**Symptom.** A `Date64` holds milliseconds, which the service stores and compares. `to_list` and `to_pandas` returned only a date, and for -1 ms two different ones.

**Cause.** pyarrow assumes that every `Date64` is at midnight.

**Fix.** Any other value becomes a `datetime.datetime`, at any depth. Refusing such input was rejected, because tables already hold it.

**Test.** `test_results_keep_the_time_of_a_date64`.

**Cost.** One more pass over a result's `Date64` columns; not measured. To write such a value back, use the result of `to_arrow`.
