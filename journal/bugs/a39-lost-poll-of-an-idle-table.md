# A39: a lost poll of an idle table excuses the time before it

Found by an independent test by a model. It is open.

**How it shows.** A node misses a push, and its next poll of the idle table gets no answer. The store recovers with a latency of 1 s. The first `bounded` query, 27 s later, gets the old version, with a `staleness_ms` of 59 s. On a store that answers within 500 ms it gets the new one.

**Cause.** The time since the unanswered poll counts twice toward the staleness limit, so it also covers the 30 s before that poll.

**Tried.** Counting it once, as [A37](a37-outage-excused-a-long-pause.md) does, gives the new version. But every first query of an idle table then waits 15 s in a silent outage, which fails `first_query_of_a_followed_table_is_served_during_an_outage`. The change was undone.

**Not tried.** Counting it twice only after two successive polls went unanswered, or polling more often while one is unanswered.

**Test,** expected to fail. `lost_poll_of_an_idle_table_does_not_excuse_the_time_before_it` in the table's simulation.
