# M10: Writes cached 512 MiB of models at any memory limit

Found by an independent test by a model.

**Symptom.** Appends to 14 tables with models of 32 MiB took a node with the smallest `--memory-limit` above it.

**Cause.** The capacity of the writer's model cache was a constant, and it evicted lazily.

**Fix.** The capacity is a quarter of the budget of writes, up to 512 MiB, and eviction follows each read. A larger model is cached alone, because every append would otherwise read it again.

**Left.** The cache is in addition to the budget of writes, not a part of it.

**Test.** `test_appends_to_tables_with_large_models_stay_within_the_limit`.

**Cost.** With the default working memory, the cache holds 91 MiB. Appends that alternate between tables with larger models read them again. Not timed.
