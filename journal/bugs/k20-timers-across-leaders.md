# K20: timers restart with each leader

A known issue of 0.3.0, reproduced by an independent test by a model.

**Symptom.** Frequent leader changes hid a stalled build from its alert.

**Cause.** The time of a build's last progress was only in the leader's memory.

**Fix.** Each log record has the leader's Unix time. A successor adds the age of the last record with entries to the metric. Nothing but the metric depends on that clock.

**Test.** `test_idle_time_of_a_stalled_build_survives_a_leader_change`.

**Cost.** An optional field of a log record.

**Left,** not tried, each with a test that is expected to fail:

- The orphan age restarts with each leader. To last, it needs a write in each pass of every table, idle ones included. `test_orphan_age_survives_a_leader_change_while_cleanup_fails`.
- After a backward step of the store's clock, only a leader's own clock ages an object, and that restarts. `test_orphan_is_aborted_in_time_after_a_clock_step_and_a_leader_change`.

Retention also counted from the write of the next manifest, before its swap. [Checkpoints](../table-repair.md#retention) fixed that.
