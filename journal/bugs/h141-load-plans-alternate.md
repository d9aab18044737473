# H141: A query node planned its loads again without end

Found by 1,000 new seeds of the tier's simulation, of which three never ended. It is a regression of the fix of [H117](h117-rebuild-unloads-what-queries-need.md), and was never released. It was not seen with real processes.

**Symptom.** A node lacked room for two announcements with a new shard count. Its reconciliation then ran continuously, and the simulated time stopped.

**Cause.** A plan treats an announcement of a served shard as an append, which gets room before a rebuild. A shard of the new layout counted as served once one of its announcements was loaded. That raised its priority, which changed the plan, and so which shard was loaded. Two shards alternated, and each new plan woke the loop at once.

**Fix.** Only a shard of the committed layout counts as served. Its state follows from its committed version alone, which precedes every announcement that may not evict it.

**Test.** `plan_of_two_announced_layouts_reaches_a_fixed_point` has the three seeds. No run of 1,500 seeds hangs with the fix.
