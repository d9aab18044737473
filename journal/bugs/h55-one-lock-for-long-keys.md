# H55: a stalled load of long keys delays the commits of other tables

Found by an independent test by a model, as a regression of the fix of M21. It is open.

**How it shows.** While one table's read stalls, an append of 20,000 keys of 500 bytes to another takes 10.4 to 10.9 s instead of 0.5 s. Queries, and tables with short keys, are not affected.

**Cause.** `LONG_KEYS_LOCK` is held across reads of the store.

No fix was built. A timeout on the lock would let all waiting loads start together on a slow store, and the memory overrun that it prevents is worse than the delay. A budget in bytes would remove both.

**Test.** `test_stalled_load_of_long_keys_blocks_no_other_table` is expected to fail.
