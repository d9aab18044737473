# P107: A restore of indexes keeps a purged value in the bucket

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** After a purge and `restore --indexes-only`, the latest scalar file had the erased value.

**Cause.** The restore omits only the text segments of compacted fragments.

**Test.** One with this ID in `python/tests/known_issues`, which is expected to fail.
