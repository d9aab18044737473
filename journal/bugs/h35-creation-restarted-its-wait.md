# H35: each creation of a dropped name restarted its own wait

Found by an independent test by a model. It was a regression of the fix of A10.

**Symptom.** With a paused query node and `--pin-ttl 60s`, a dropped name was reusable after 122 s instead of 32 s, and the 503s named a wrong time.

**Cause.** Until a cleanup pass stores `drop_time`, the head's timestamp stands for the drop. The creation's second wait read it after the opening of its transaction had swapped the head.

**Fix.** The head's `next_serial` identifies a drop, and the second wait skips the drop that the first has waited for. The first takes two readings of the timestamp, since the second wait no longer checks it.

**Test.** `test_creation_does_not_restart_its_own_wait_for_a_dropped_name`.

**Cost.** A reused name needs one round of confirmations instead of two. A creation that races with the drop, and gets 503, still restarts the wait once, by up to 20 s.
