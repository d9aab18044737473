# P8: on GCS, a head that was copied onto itself took no write

Found by an independent test by a model, on a mock.

**Cause.** The write's condition is the generation, but the read after a failed condition compared only the ETag. It saw no change, so the same condition was sent until the timeout.

**Fix.** The next attempt names the generation that was read. The ETag covers the record's random write id, so an equal ETag means the same record.

**Test.** `test_table_takes_writes_after_gcs_rewrites_its_head_with_the_same_content`.

**Cost.** None.
