# A109: With many tables, `bounded` answers were too stale

Found by two independent tests by models.

**Symptom.** With 6,000 tables and reads of 200 ms, a node returned a version 2,235 ms after it was replaced. With one of two endpoints hung, the tables of the other were served ever more stale.

**Cause.** The polls of all tables waited for one listing of all pages of all endpoints. Its duration counted as the latency of the store, which lifts the limit.

**Fix.** A poll waits only for the listing of its own endpoint, and of the range of paths that has its head. A range that exceeds 950 heads is split into parts of at most 850, so each listing is one request, and all run concurrently. Ranges without a table in use are not listed. The two scripts then gave 669 ms, with a `staleness_ms` of at most 999, and a `staleness_ms` of at most 299.

**Tests.** table: `bounded_reads_keep_their_limit_if_the_heads_fill_many_pages`, for which the simulated store now sends 1,000 keys a response; `hung_endpoint_neither_delays_nor_outdates_the_reads_of_another`, which allows no answer over 1 s, and fails if a poll waits for the listings of all endpoints. `test_hung_endpoint_does_not_make_the_tables_of_another_stale` checks only that a real node gives fresh answers again, since a loaded machine is a slow store.

**Cost.** Up to twice the listings, since a range has 475 to 950 heads.

## Slow listings

Found by a further independent test by a model.

**Symptom.** With 2,598 tables on MinIO and busy cores, a node without pushes gave old versions with a `staleness_ms` of up to 5,529. MinIO used over 1.6 GiB.

**Causes.** The time that a poll waited for its listing, and then for one of the 128 slots, still counted as the latency of the store, which lifts the limit. And the node started four listings of each range a second however long they took. MinIO finishes even those that are cancelled, until its reads are slow too.

**Fix.** A poll's delay counts only up to the latency of reads that were sent: those of its own head, or of any head on its endpoint. A listing that takes 200 ms gets one such read as a probe, so a store that is really slow still delays no query. If the probe is answered but the listing takes over 1 s, the range gets no listing for 1 s, and then for twice as long each time, up to 32 s. Its polls read their heads. A query whose view is too old waits for a read, which needs no slot.

The first attempt used the first poll of each listing as its probe. A listing that arrived later cancelled that read, which then looked unanswered, and the simulation found a staleness of 1.54 s at a latency of 300 ms. The probe now runs to its end.

**Tests.** table: `slow_listings_do_not_lift_the_limit_and_become_rare`. `tables_without_a_slot_are_served_through_a_long_outage` checks the other side.

**Cost.** One more read for each listing of over 200 ms. If listings are slow and 128 concurrent reads cannot cover the tables each second, queries wait for one read. So they do if the whole store turns slow during a suspension.

## Varying latency

A regression of that fix, found by an independent test by a model.

**Symptom.** With 600 tables and a log-normal latency with a median of 0.7 s, 24 of 640 cached `bounded` queries exceeded a `timeout_ms` of 500. With a median of 2 s, 30 did.

**Causes.** An endpoint's latency was that of one read, so a fast answer lowered the limit of all its tables. And one fast probe beside one listing of over 1 s suspended the listings, although the store was slow as a whole.

**Fix.** The latency is that of the slowest read of the last 10 s, as it is for one table. A probe counts as slow once it has waited for 500 ms, even if later reads overtake it. While reads are slow, a range is suspended only if its listing exceeds 1 s plus twice their latency. None of 2,560 queries then failed, with 600 tables or with 100 (one run each).

**Tests.** table: `bounded_reads_do_not_wait_for_a_slow_store_of_varying_latency` fails without the first change, and `fast_reads_beside_a_slow_one_neither_lower_the_limit_nor_suspend_listings` without either of the others.

**Cost.** If listings are slow, one slow read raises the limit of its endpoint's tables for 10 s, to at most 1 s plus twice its latency.

## What remains of A109

If listings saturate the store so quickly that the probes are slow too, no range is suspended, and the node cannot tell its own load from a slow store. The answers then have the staleness that slow reads allow. `listings_do_not_saturate_a_store_that_is_fast_enough_for_the_reads` (table) is expected to fail.
