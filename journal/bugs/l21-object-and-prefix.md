# L21: An import skipped the object at its URL

Found by an independent test by a model.

**Symptom.** With `products.parquet` and an older `products.parquet/part-0.parquet`, only the older rows were
committed.

**Cause.** The object was looked for only if nothing was below its name.

**Fix.** It is always looked for, and a source that is both is refused.

**Test.** `test_source_that_is_an_object_and_a_prefix_is_refused`.

**Cost.** Two more requests for each import.
