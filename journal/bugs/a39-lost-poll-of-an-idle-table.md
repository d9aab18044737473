# A39: a lost poll of an idle table excuses the time before it

Found by an independent test by a model.

**How it showed.** A node misses a push, and its next poll of the idle table gets no answer. The store recovers with a latency of 1 s. The first `bounded` query, 27 s later, gets the old version, with a `staleness_ms` of 59 s. On a store that answers within 500 ms it gets the new one.

**Cause.** The time since the unanswered poll counts twice toward the staleness limit, so it also covers the 30 s before that poll.

**Tried.** Counting it once, as [A37](a37-outage-excused-a-long-pause.md) does, gives the new version. But every first query of an idle table then waits 15 s in a silent outage, which fails `first_query_of_a_followed_table_is_served_during_an_outage`. The change was undone.

**Fix.** One rule now covers this case, A37 and H34: silence counts only while polls are sent at most 1.5 s apart. It counts twice, but never covers more than 1 s after the last of those polls. An idle table therefore polls every second while its last poll is unanswered, which also notices a recovery.

**A relative.** Surplus polls were cancelled in the middle of their list, so a new poll lived for at most 4 s. A store that recovered with a latency of 5 s was not noticed 25 s later. The polls that remain now have ages in a geometric series.

**Tests.** In the table's simulation, each failed without the fix: `lost_poll_of_an_idle_table_does_not_excuse_the_time_before_it`, `outage_of_an_idle_table_does_not_excuse_the_time_after_it`, `recovery_with_a_high_latency_is_noticed_before_the_lost_polls_time_out`.

**Cost.** While the store is silent, or its reads take over 1 s, each idle table sends one read a second, and runs up to four polls instead of two. To protect the file descriptors, only 128 tables do so while the store is silent.

**Many idle tables.** At first, all idle tables kept two polls once a node ran 512. None then noticed a recovery with a latency of over 1 s until its oldest poll timed out, after 60 s. Now 128 tables hold a permit for four polls, and any answer that took 1 s or more gives all tables four for 10 s. `node_with_hundreds_of_idle_tables_notices_a_slow_recovery` failed before. With the permits alone, `node_with_thousands_of_idle_tables_notices_a_slow_recovery` still failed. On a slow store, and in an outage that follows a slow read, idle tables can thus hold twice as many connections, as many as tables in use do.
