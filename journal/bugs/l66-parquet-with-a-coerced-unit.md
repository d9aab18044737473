# L66: Parquet with a coerced unit loses its time zone

Found by an independent test by a model.

**How it showed.** A column in `Asia/Tokyo` became UTC, so a delete by a local date removed other rows. pyarrow changes the unit for seconds, `coerce_timestamps` and `version="2.4"`.

**Cause.** The parquet crate ignores a type in `ARROW:schema` whose unit differs from the file's.

**Fix.** `restore_time_zones` gives each zoned timestamp leaf the zone of that schema.

**Test.** `test_parquet_with_a_coerced_unit_keeps_its_time_zone`.

**Cost.** The schema is decoded twice. Existing columns stay UTC.
