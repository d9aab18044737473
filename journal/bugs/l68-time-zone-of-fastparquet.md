# L68: Parquet of fastparquet loses its time zone

Found by an independent test by a model.

**How it showed.** A column in `Asia/Tokyo` became UTC, or with INT96 lost its zone, so a delete by a local date removed other rows.

**Cause.** fastparquet writes no `ARROW:schema`, which was the only source of zones. It has them in the metadata of pandas.

**Fix.** Without that schema, `restore_pandas_zones` gives that zone to each column in UTC or INT96.

**Test.** `test_parquet_without_an_arrow_schema_keeps_the_zone_of_pandas`.

**Cost.** Existing columns keep their types. One without a zone now refuses such INT96 files, like any other input with a zone.
