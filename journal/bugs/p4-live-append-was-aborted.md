# P4: a live append in parts was aborted

Found by an independent test by a model.

**Symptom.** One part's 400 aborted the whole append. An acknowledged keep-alive was ignored if its write was throttled, or if it arrived during a slow listing. Python sent none while its source was slow.

**Cause.** The abort was deliberate, although a 400 promises no effect. Cleanup judged a writer only by the listed timestamp of its keep-alive.

**Fix.** An invalid part changes nothing, so a part records the transaction's schema only after its rows have been encoded. If another schema won meanwhile, it encodes them again. Python aborts after a 400 itself, so that corrected rows can use the same key. The leader remembers the time of each keep-alive, and aborts no writer that sent one within the timeout. Python sends one each second from a thread. The first attempt sent them between batches, which fails a source that blocks for one long batch.

**Tests.** writer: `an_invalid_part_changes_nothing`, which replaces the half of a test that asserted the abort, and `racing_first_parts_are_stored_in_one_schema`; table: `keep_alive_during_a_slow_listing_prevents_the_abort`; `python/tests/writes/test_uploads.py`.

**Cost.** Racing first parts that imply different schemas are encoded twice.

See also [the throttled keep-alive](p4-throttled-keep-alive.md).
