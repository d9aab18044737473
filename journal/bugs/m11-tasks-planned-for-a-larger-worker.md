# M11: scalar merges and key lookups could not shrink

Found by an independent test by a model.

**Symptom.** After a small worker replaced the one for which a build was planned, a scalar merge took 768 of 512 MiB, and a key lookup 342 of 256 MiB.

**Cause.** A merge read all of its inputs at once into one part. A key lookup always sorted all of its fragments together.

**Fix.** A merge reads a quarter of its memory at a time, and starts another part when one is full, as a scan does. A key lookup halves its fragments until they pass [the worker's check](m11-rows-too-large-for-a-worker.md), and writes one file for each group.

**Test.** `test_scalar_merge_that_was_planned_for_a_larger_worker_stays_within_the_limit`, `test_key_lookup_that_was_planned_for_a_larger_worker_stays_within_the_limit`.

**Cost.** More and smaller files on such a worker. None otherwise.
