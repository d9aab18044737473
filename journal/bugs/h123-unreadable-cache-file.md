# H123: One unreadable cache file keeps a query node from starting

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** The node exited with an error that named no file.

**Cause.** The scan of `--cache-dir` fails at the first file whose metadata is unreadable.

**Test.** One with this ID in `python/tests/known_issues`, which is expected to fail.
