# M2: refused writes were stored with their whole message

Found by an independent test by a model.

**Symptom.** At 640 MiB, 159 appends with an unknown column of a 1 MB name killed every leader in turn. The key of an erased row stayed in the head for ever, in the message of a refused upsert.

**Cause.** A writer aborted its transaction with the error's message. Outcomes had no limit of size, and every leader holds all of them twice.

**Fix.** A writer aborts with a fixed sentence; its type is `&'static str`. The head shortens every other message to 2 KB. The decoder does so too, one message at a time, so that a store of 0.3.0 loads in less memory than the leader that wrote it had. The first new leader erases the causes of aborted writes in the head; those in the archive expire. The requests of builds, at up to 64 KiB each for a week, were the same mistake: their total is bounded, and the oldest outcomes expire early.

**Tests.** writer: `a_refused_write_stores_none_of_its_values`; table: `long_message_is_stored_shortened`, `leader_takes_over_the_long_messages_of_an_earlier_release`, `leader_erases_the_messages_of_writes_that_an_earlier_release_refused`, `requests_of_builds_are_bounded_and_the_oldest_outcomes_expire_early`. After 158 refusals had killed three leaders of the real 0.3.0 at 640 MiB, the new one took over with a peak of 270 MiB.

**Cost.** One new field in the head, which an older node may drop.

**Left.** The number of outcomes of writes is bounded only by their two hours.
