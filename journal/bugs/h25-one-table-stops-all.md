# H25, P15: one table stopped or delayed the takeover and cleanup of all

Found by an independent test by a model.

**Symptom.** While the store failed the reads of one head or manifest, no table was cleaned up, and a new leader resumed no build. A slow pass over one table delayed the next pass over all others.

**Cause.** The leader read all heads, then fenced all tables, then ran each pass over all tables, and every step waited for its slowest table.

**Fix.** The leader lists only the paths of the heads, and runs one task for each, which takes the table over and then cleans it up on its own schedule. `POST /cleanup` reports an unreadable head as that table's error. At most 16 tables are in each step at once, [not counting slow ones](p15-many-slow-tables.md).

**Tests.** builds: `unreadable_table_delays_no_takeover_or_cleanup_of_another`; `python/tests/query_tier/test_table_isolation.py`.

**Cost.** None known.
