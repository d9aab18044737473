# H6: a node was not ready during a table's first build

Found by an independent test by a model.

**Symptom.** A node that started during it failed `/readyz` until its commit.

**Cause.** The build assigns the shards of the table, and readiness required those of its committed version. That has neither an index nor queries, so no node loads it.

**Fix.** Readiness skips a version that the tier does not hold.

**Test.** `test_restarted_node_becomes_ready_during_the_first_build_of_a_table`.

**Cost.** None.
