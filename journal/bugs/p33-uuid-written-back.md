# P33: a result with a UUID cannot be written back

Found by an independent test by a model.

**How it showed.** An upsert refused the rows of `to_list`, `to_pandas` and `to_polars`.

**Cause.** A UUID is stored as `FixedSizeBinary(16)` and returned as `bytes`, which `is_convertible` does not accept for that type.

**Fix.** `apply_extra_casts` converts binary values of exactly that length, at any depth.

**Test.** `test_result_with_a_uuid_can_be_upserted` and `test_object_is_converted_or_refused`.

**Cost.** None.
