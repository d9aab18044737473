# L44: a time of 24:00 came back as midnight

Found by an independent test by a model.

**Symptom.** DuckDB's `TIME '24:00:00'` was stored. `to_list` returned 00:00 and `to_polars` null, so an upsert of the result changed it.

**Cause.** Arrow allows only times within a day, but its readers do not check that, and its converters wrap.

**Fix.** Arrow and Parquet input with such a time is refused, as JSON already was. For one that is already stored, `to_list`, `to_pandas` and `to_polars` raise `ValueError`; `to_arrow` returns it.

**Test.** `test_time_outside_a_day_is_neither_stored_nor_converted`.

**Cost.** One pass over time columns, in the node and in the client; not measured.
