# P4: a throttled keep-alive was lost at a leader change

Found by an independent test by a model.

**Symptom.** An append in parts was aborted within `--orphan-timeout` of an acknowledged keep-alive.

**Cause.** After a 429 the leader skipped the write, and only its memory had the keep-alive.

**Fix.** The leader retries the write before it answers. GCS allows one write a second, so keep-alives within 2 s, or a sixteenth of the timeout, share one write, and cleanup adds that to the timeout.

**Tests.** `test_throttled_keep_alive_counts_after_a_leader_change`; table: `keep_alive_that_shares_an_earlier_write_gets_its_whole_timeout`.

**Cost.** A throttled keep-alive waits for its retry. An orphan lasts up to 2 s longer.
