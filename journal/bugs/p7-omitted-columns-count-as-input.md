# P7: an update of many keys was refused beside embeddings

Found by an independent test by a model.

**Symptom.** An update of two small columns of 800,000 rows got 413 on a table with vectors of 768 dimensions.

**Cause.** The nulls that stand for an omitted column counted fully against the limit on decoded input.

**Fix.** A batch of null vectors, or of a flat column that an update or an upsert omits, counts a 64th. Counting nothing would let a tiny file occupy a decoder for hours. Null structs still count fully, because each field is encoded.

**Test.** `test_update_of_one_small_column_beside_embeddings_is_accepted`.

**Cost.** A small input can make a node zero 128 GiB instead of 2 GiB.
