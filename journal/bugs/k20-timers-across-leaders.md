# K20: timers restart with each leader

A known issue of 0.3.0, reproduced by an independent test by a model.

**Symptom.** Frequent leader changes hid a stalled build from its alert.

**Cause.** The time of a build's last progress was only in the leader's memory.

**Fix.** Each log record has the leader's Unix time. A successor adds the age of the last record with entries to the metric. Nothing but the metric depends on that clock.

**Test.** `test_idle_time_of_a_stalled_build_survives_a_leader_change`.

**Cost.** An optional field of a log record.

| Other timer | Fix | Test | Cost |
| --- | --- | --- | --- |
| The orphan age restarted with each leader. | The leader stores its start for the tables whose pass has failed or has run for 5 s, in one record. Failures alone did not suffice: the store retries a request for 60 s. A write in each pass would have made idle tables cause work. | `test_orphan_age_survives_a_leader_change_while_cleanup_fails` | A read at each election, and at most one write a second while that set changes. |
| After a backward step of the store's clock, only a leader's own clock aged a keep-alive, and that restarted. | If its timestamp is more than the timeout ahead of the store's clock, the leader's time in the keep-alive decides alone. A smaller step delays the abort by at most its size. | `test_orphan_is_aborted_in_time_after_a_clock_step_and_a_leader_change` | After such a step, a successor whose clock is ahead can abort a live writer, which loses no confirmed write. |

Versions and outcomes still need both clocks or one leader's whole wait, because their expiry deletes data. So a backward step with frequent changes of leader delays that by at most the step.

Retention also counted from the write of the next manifest, before its swap. [Checkpoints](../table-repair.md#retention) fixed that.
