# L108: `add` commits a part of a DuckDB 1.x relation

Found by an independent test by a model.

**How it showed.** Two concurrent `add`s of relations of one connection: one was acknowledged with 1.0 of its 2.5 million rows.

**Cause.** DuckDB 1.x ends a stream like a complete one when its connection runs another query. The client reads lazily, in another thread.

**Fix.** Before DuckDB 2, the client fetches the whole relation in one call. Comparing with a count was rejected, since that runs the query twice, and it need not be deterministic.

**Test.** `test_relation_of_duckdb_1_is_not_streamed` failed without the fix. It changes the version that the installed DuckDB reports. The script that found the bug passes with a real DuckDB 1.x.

**Cost.** With DuckDB 1.x, a relation must fit in memory.

**What remains.** A reader that the caller made from such a relation does not show its origin. The manual says to give it a cursor of its own.
