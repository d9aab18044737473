# L34: an import committed what a damaged response said

Found by an independent test by a model.

**Symptom.** One flipped bit in a GET of a source changed a stored value. That test's lead held too: a listing in which a name began with `_` instead hid an object, and the import committed without its rows.

**Cause.** Ranged reads and listings have no checksum, and most Parquet files have none for their pages. An ETag is an MD5 only for some uploads, and covers the whole object, which no task reads.

**Fix.** Each range is read until two responses agree, at most four times. The source is listed twice. If the listings differ, a third decides by majority, so a source that keeps growing still imports. Damage that repeats identically, as from a cache, is not detected.

**Test.** `test_import_stores_what_its_source_holds` in `python/tests/storage/test_damaged_responses.py`.

**Cost.** An import downloads and lists its source twice. The time is not measured.
