# M11: calibration of hundreds of shards exceeded its estimate

Found by an independent test by a model.

**Symptom.** With `shard_count` 256, a worker of 512 MiB reached 670 MiB.

**Cause.** Each shard's last task holds the lists of all shards, but its estimate was fixed, so too many ran at once.

**Fix.** The estimate has 128 bytes for each partition of each shard. Reports are read 4 MiB at a time instead of 64 at once; that alone was not enough.

**Test.** `test_vector_index_of_256_shards_stays_within_the_limit`.

**Cost.** Fewer of these tasks run at once on a worker that is short of memory; not measured. The estimate is capped at the memory of one task.
