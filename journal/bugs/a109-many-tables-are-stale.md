# A109: With many tables, `bounded` answers were too stale

Found by two independent tests by models.

**Symptom.** With 6,000 tables and reads of 200 ms, a node returned a version 2,235 ms after it was replaced. With one of two endpoints hung, the tables of the other were served ever more stale.

**Cause.** The polls of all tables waited for one listing of all pages of all endpoints. Its duration counted as the latency of the store, which lifts the limit.

**Fix.** A poll waits only for the listing of its own endpoint, and of the range of paths that has its head. A range that exceeds 950 heads is split into parts of at most 850, so each listing is one request, and all run concurrently. Ranges without a table in use are not listed. The two scripts then gave 669 ms, with a `staleness_ms` of at most 999, and a `staleness_ms` of at most 299.

**Tests.** table: `bounded_reads_keep_their_limit_if_the_heads_fill_many_pages`, for which the simulated store now sends 1,000 keys a response; `test_hung_endpoint_does_not_make_the_tables_of_another_stale`.

**Cost.** Up to twice the listings, since a range has 475 to 950 heads.

**Left.** A node's first listing of an endpoint is still serial, and so is each listing of a store that lists in no order. One page that takes over 450 ms still counts as a slow store.

**Open, from an independent test by a model.** With 2,598 tables on MinIO and busy cores, a node without pushes gave two old versions and a `staleness_ms` of up to 5,529, against none and 1,538 with 0.5.0. MinIO used over 1.6 GiB in each run. Slow listings of the ranges may accumulate there; that is unconfirmed. With 1,098 tables, or on the file store, it passed.
