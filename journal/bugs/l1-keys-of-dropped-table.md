# L1: a re-created table answered its predecessor's idempotency keys

Found by an independent test by a model.

**Symptom.** Drop a table, create it, and repeat a load with its keys: the append returned 200, the build said `committed`, and the table was empty.

**Cause.** One head serves every table that ever had a name, and `Head::open` replayed an outcome by its key alone. That was deliberate, so that a late retry cannot land in the new table, but a refusal achieves that too.

**Fix.** `Head::check_replay` gives 409 for an outcome of another incarnation, whether or not the name has been reused. A drop is exempt, since its result stays true. The same check covers a committed append in parts, which is found by its id. The other lookups by name are in [L4](l4-retry-of-dropped-or-retried-build.md). The writer's caches are keyed by immutable paths and object ids, and need no check.

**Test.** table: `keys_of_a_dropped_table_are_refused_except_that_of_the_drop`. `repeated_request_gets_its_first_build_although_it_could_not_be_planned_now` asserted the bug; it now makes the request unplannable by dropping the indexes.

**Cost.** A client whose response was lost just before a drop gets 409 instead of the first result. No change of format.
