# A110: a table whose head was lost was reported as absent

Found by an independent test by a model.

**Symptom.** On a node that had not read the head before, queries, writes, `verify` and the drop got 404. The list of tables and cleanup omitted the table (N7).

**Cause.** Only a creation looked for objects without a head.

**Fix.** `format/lost_heads.rs` has that check for readers and the leader: no head, then objects, then still no head, since a creation may run meanwhile. The list of tables and cleanup also list the directories below `tables/`.

**Test.** table: `table_whose_head_is_lost_is_damaged_and_not_absent`.

**Cost.** One listing on each endpoint for a request of a table that has never existed, for `GET /tables`, and in each cleanup interval.
