# P17: `up` passed the workers' memory limit to the query node

Found by an independent test by a model.

**Symptom.** With `STAGEDEX_MEMORY_LIMIT=512MiB`, `stagedex up` exited, because its query node refused that
limit.

**Cause.** The child processes inherited the variable.

**Fix.** It is removed from their environment. The workers get the flag.

**Test.** `test_up_applies_the_memory_variable_only_to_workers`.

**Cost.** None.
