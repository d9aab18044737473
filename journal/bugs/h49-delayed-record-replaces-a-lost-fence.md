# H49: a former leader's delayed log record replaced a lost fence

Found by the simulation, with seeds 1109691, 1121719 and 1181815 of `promises_hold_under_random_faults` on 0b2bf72. Release 0.3.0 has the same replay.

**Symptom.** Two builds failed with a wrong row checksum, and one because a task could not decode its input. In a scripted simulation of the same faults, the build committed a vector index with another model than the one that its tasks had read. It was not reproduced with real processes.

**Cause.** In each seed, the store lost a successor's fence, and a late write of the former leader took its number. Replay checked only that epochs never decrease, which still held. So a third leader applied the successor's entries after a record that the successor had never read.

**Fix.** Each record holds the epoch of the record before it, and replay fails the build with `damaged_file` if that differs. One epoch writes one content for each number, so the epoch identifies the record. In a record of an earlier release, which lacks the field, only a fence may raise the epoch. That rule alone misses a replaced record that another fence follows.

**Test.** `delayed_record_that_replaces_a_lost_fence_fails_the_build` and `only_a_fence_of_an_earlier_release_can_raise_the_epoch`. The three seeds now fail those builds with the error of a lost record. The simulation is unchanged.

**Cost.** An optional field of about 16 bytes in a log record, and no request.
