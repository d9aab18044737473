# H2: the connected workers decided a vector index's projection and partitions

Found by an independent test by a model.

**Symptom.** A rebuild that was submitted during a failover was refused, or committed an index 13 times as large. One small worker failed a running rebuild, and made each later one a 400.

**Cause.** The task memory of the smallest connected worker, or 128 MiB without one, limited the partition count and decided whether a projection was trained. A new leader planned before any worker had reconnected.

**Fix.** Both now follow from the table and the definition. A model may take 1 GiB, which was the limit on the largest workers. Tasks get twice the model's size if that exceeds the fleet's task memory, and so go to workers with room. A projection is trained from at least 4,096 rows. A leader that has a predecessor makes its first plan after two of the workers' polling intervals, 2 s by default.

**Tests.** `projection_and_partition_count_do_not_depend_on_the_fleet` (vector), `new_leader_plans_only_after_the_workers_have_connected` (builds). Two tests relied on the old behaviour for their set-up: `files_with_too_many_sections_for_an_index_keep_every_row` now names the partition count that its memory used to impose, and `panic_of_planner_fails_the_build` waits for the first plan before it appends.

**Cost.** A fleet in which no worker has room for the default model fails the build, with the memory that it needs; it used to commit fewer partitions or no projection. An independent test showed that for 3,072 dimensions on a single worker of 256 MiB, the smallest allowed. The connected workers still bound the size of the training sample.
