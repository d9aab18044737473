# M3: a dry run with `--thread-memory 3` killed the leader

Found by an independent test by a model.

**Symptom.** The leader passed 2 GiB within seconds.

**Cause.** The assumed memory became the task size without the floor of 128 MiB that every real worker has, so the plan had a task for each byte.

**Fix.** The floor applies to assumed workers too, and a value under 1 MiB is refused as a number without its unit.

**Test.** `test_dry_run_refuses_a_thread_memory_without_its_unit`.

**Cost.** None.
