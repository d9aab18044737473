# H55: a stalled load of long keys delays the commits of other tables

Found by an independent test by a model, as a regression of the fix of [M21](m21-loading-long-keys.md).

**Symptom.** While one table's read stalled, an append of 20,000 keys of 500 bytes to another took 10.4 to 10.9 s instead of 0.5 s. Queries, and tables with short keys, were not affected.

**Cause.** One lock ordered the loads of long keys of all tables, and was held across reads of the store.

**Fix.** `KeyBudget` runs one such load for each table. All but the largest must fit a budget as large as that of the buffers of loads: 56 MiB by default, and at least 24 MiB. A waiting load can now be cancelled. The append above takes 0.6 s.

A timeout on the lock was rejected: on a slow store it would start all waiting loads together.

**Tests.** `test_stalled_load_of_long_keys_blocks_no_other_table` and `loads_of_other_tables_run_beside_a_stalled_one_within_the_budget`. `test_long_keys_of_many_tables_load_within_the_limit` guards M21: in one run each, its node of 576 MiB peaked at 298 MiB with the lock and 321 MiB with the budget, and was killed at 614 MiB with an unlimited one.

**Cost.** While several tables load long keys, a node holds up to that budget more. One table takes the same memory as before.

**Open.** A load still waits if both its file and the stalled one have more keys than the budget, or if stalled loads of several tables fill it. Admitting it would bring M21 back. A sort in several passes over slices of the keys would need no budget, and was not tried. The first test's case with 30 MB of keys on a small node is expected to fail.

Another independent test by a model found that the delay needs no large file: with 8 files of 10 MB of keys in the stalled table and light queries, an append of 10 MB to another table takes 11 to 12 s. With 4 files, or without queries, it is not delayed. Probably the loads that wait in `acquire_permit` occupy all of the loader's slots. Acquiring the permit before the slot would change the interface between the loader and its backend, and was not tried. `test_stalled_load_of_many_files_of_long_keys_blocks_no_other_table` is expected to fail.

**The rest is fixed** by [the memory pool](../memory-pool.md), which replaced the estimates and budgets above. The tests that were expected to fail pass.

**Its tests depended on an idle machine.** The append takes 0.5 s, and took 5.4 to 6.3 s beside 40 busy loops, because its threads have a low priority. That [priority is now higher](../thread-priority.md); the tests' limits and workload are unchanged.
