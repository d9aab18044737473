# A37: an earlier outage excused a long pause

Found by an independent test by a model. It was a regression of the fix of [H34](h34-pause-during-an-outage.md).

**How it showed.** After 28 s without the store and a pause of 22 s, in which the store recovered with a latency of 0.7 s, a `bounded` query returned a deleted row. Its `staleness_ms` was 50,204.

**Cause.** The unanswered time before the pause counted twice toward the staleness limit, as a latency does, so it covered a pause of the same length.

**Fix.** It counts once, with at most 1 s of the pause.

**Test.** `earlier_outage_does_not_excuse_a_long_pause_on_a_slow_store` in the table's simulation.

**Cost.** If the store is still silent, the first query after a pause waits for up to half of that pause, as the guarantees say.
