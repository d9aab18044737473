# H12: one damaged head or manifest disabled intact data

Found by an independent test by a model.

**Symptom.** A damaged latest manifest failed every version of its table, its restore and its drop, and the leader exported no orphan age for it. That or a damaged head failed the list of all tables.

**Cause.** The leader and the readers loaded a head and its latest manifest as one unit.

**Fix.** A read of an exact version falls back to the head alone. A leader that cannot load the manifest still commits a drop or a restore, and refuses all else, cleanup included. The restore takes its counters from the head, and skips 2,048 column ids for each version that it goes back. The list names damaged tables in `damaged_tables`, and each listed head has an orphan age.

**Tests.** table: `damaged_latest_manifest_stops_writes_and_cleanup_until_a_restore`, `table_with_a_damaged_latest_manifest_is_repaired_or_dropped`; `test_intact_table_is_listed_beside_a_damaged_one`, `test_version_before_a_damaged_manifest_is_usable`, `test_orphan_age_grows_while_the_cleanup_of_a_damaged_table_fails`.

**Cost.** Each query of such a table reads the head. Cleanup fails until the damaged version has expired.

**The head** had the only copy of the counters and the epoch, and needed a [repair](../table-repair.md) of its own.
