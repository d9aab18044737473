# H5: polls of a stalled store used all file descriptors

Found by an independent test by a model.

**Symptom.** With 250 queried tables and the store stopped for 12 s, a node reached its limit of 4,096 descriptors, and cached queries got no answer.

**Cause.** Polls of heads overlap, and were limited only for each table.

**Fix.** Once all tables together run 128 polls, each keeps four: its two oldest, which a slow store answers first, and its two newest, which show a recovery.

**Test.** `test_node_with_many_tables_answers_while_the_store_stalls`.

**Cost.** With over 32 tables in use on a store whose reads take over a second, versions are staler, within their limit. A stall still takes up to eight connections for each queried table.
