# L51: the changelog's repairs dropped the writes that they said to repeat

Found by an independent test by a model.

**Symptom.** An operator followed "restore the last version before that write, and repeat the later writes". The repeated append got 200 and the import `committed`, but neither stored a row, and `verify` passed.

**Cause.** The writes had idempotency keys. A key's outcome outlasts a restore, so that a late retry cannot bring back what the operator has undone. The steps did not ask for new keys.

**Fix.** The list of upgrade steps begins with that rule, and each step that restores repeats it. So does "Retries" in docs/api.md. The list has a new step for a [damaged latest manifest](h12-damaged-latest-manifest.md).

**Test.** None in the repository, because the steps start from the 0.3.0 program. Four were followed on real processes, 0.3.0 and then 0.4.0: a copied store, a damaged data file, an import that was retried twice, and a damaged latest manifest. Each ended with the expected rows, and lacked the repeated ones with the old keys. The steps for refine files and for changed values were not run again.

**Cost.** None.
