# M9: deletes had no admission

Found by an independent test by a model.

**Symptom.** 32 deletes with long filters, or 128 by an unindexed column, exceeded `--memory-limit`. Over 512 during a store outage made it last two minutes.

**Cause.** Each delete parsed and scanned at once on its own blocking thread, and those threads also resolve the store's name.

**Fix.** A delete reserves 128 bytes for each byte of its filter, and then the size of the columns that it scans, from two budgets. One request takes at most half of either, so that one slow scan does not stop the others, and one of up to 1 MiB reserves nothing. At most 128 searches of writes have a thread. See also [H8](h8-burst-of-deletes.md).

**Tests.** `test_concurrent_deletes_with_long_filters_stay_within_the_limit`, `test_concurrent_deletes_by_an_unindexed_column_stay_within_the_limit`, `test_node_recovers_from_a_store_outage_during_which_deletes_arrived`.

**Cost.** Only two deletes that scan large columns run at once in a process. Not measured.
