# H9: concurrent upserts take one write of the head each

Found by an independent test by a model.

**Symptom.** GCS allows one write a second to the head, so 40 concurrent upserts take over 40 s.

**Cause.** Each change of rows makes every other upsert stale. Even upserts of distinct keys replace the same deletion file, so the leader cannot group them as it does appends.

**Fix.** [Group commit](../group-commit.md).
