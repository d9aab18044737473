# H9: concurrent upserts take one write of the head each (open)

Found by an independent test by a model.

**Symptom.** GCS allows one write a second to the head, so 40 concurrent upserts take over 40 s.

**Cause.** Each change of rows makes every other upsert stale. Even upserts of distinct keys replace the same deletion file, so the leader cannot group them as it does appends.

**State.** No fix was tried. The leader would have to know each upsert's keys and write the united deletion files itself.

**Test.** Expected to fail: `test_concurrent_upserts_of_distinct_keys_share_writes_of_the_head`, and the same for updates and deletes.
