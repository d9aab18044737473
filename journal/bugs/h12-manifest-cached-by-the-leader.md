# H12: no restore while the leader had the damaged manifest cached

Found by an independent test by a model.

**Symptom.** The latest manifest was damaged under a running leader, and a query node restarted. Every restore then got `damaged_file` until the leader restarted too.

**Cause.** A writer left out the announcement only if the leader had found the damage. Otherwise the writer or a query node failed to load the base manifest.

**Fix.** If an announced restore meets damage, the writer reads the base manifest from the store, past every cache. If that is damaged, it commits without an announcement. Any other damage still refuses the restore.

**Test.** `test_restore_repairs_a_damaged_manifest_that_the_leader_has_cached`.

**Cost.** One read of the manifest after such an error. Query nodes load the restored version after its commit.
