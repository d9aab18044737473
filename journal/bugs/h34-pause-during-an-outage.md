# H34: a short pause during a silent outage blocked all cached queries

Found by an independent test by a model. It was a regression of the fix of A11.

**Symptom.** After 45 s without an answer from the store, a pause of 1 s made every `bounded` query wait for 23 s.

**Cause.** The staleness limit grows with the time for which polls are unanswered, and a pause reset that time. It had been hidden while a store counted as unreachable after 10 s.

**Fix.** The unanswered time before a pause is kept until the next read of the head. It counts only once a poll after the pause has been unanswered for 500 ms, so a store that recovered during the pause is noticed. At most 1 s of each pause counts too; see [A37](a37-outage-excused-a-long-pause.md).

**Tests.** In the table's simulation, `short_pauses_during_a_silent_outage_delay_a_query_by_at_most_one_second` failed without the fix. `silent_outage_that_ends_during_a_pause_is_not_assumed_to_continue` guards the staleness limit.

**Cost.** If the store recovers during a pause of about 2 s or less but takes over 500 ms, the old version may be served until its first answer, as without a pause.
