# A115: a timestamp without a zone is compared as UTC

Found by an independent test by a model.

**Symptom.** `shipped < due`, with `shipped` in `Asia/Tokyo` and `due` without a zone, read `due` as UTC. The same value as a literal is in Tokyo, nine hours earlier. With different units the filter was refused, so a widening to nanoseconds also changed the outcome.

**Cause.** The check of zones [applied](p105-comparison-of-two-columns.md) only to columns of different units, to keep what 0.5.0 accepted.

**Fix.** It applies to every pair. Reading each row in the other column's zone was not built: a local time may be skipped or occur twice.

**Test.** The case `us` of `test_time_without_a_zone_is_not_compared_with_a_zone_other_than_utc` failed without the fix.

The first fix also refused aliases of UTC, such as `Zulu`, which an independent test by a model found: `test_time_without_a_zone_is_compared_with_each_name_of_utc`.

**Cost.** Such a filter gets 400, also if its column without a zone does hold UTC. The manual of 0.5.0 did not define it.
