# L19: A named pandas `RangeIndex` was dropped

Found by an independent test by a model.

**Symptom.** A Parquet file of a frame indexed by the ranks 1, 2, 3 was stored without them.

**Cause.** pandas keeps such an index only in metadata, which nothing read.

**Fix.** Parquet and Arrow input with one is refused. Generating its values was rejected, because Arrow keeps
the metadata when rows are sorted or split.

**Test.** `test_named_range_index_is_never_dropped`.

**Cost.** Such a file must be written again after `reset_index()`.
