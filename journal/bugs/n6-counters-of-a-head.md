# N6: a head with an impossible counter made cleanup delete the table

Listed by a model from the journal of 0.5.0, and reproduced in the simulation. The head needs a valid checksum, so it takes a faulty writer or a forger.

**Symptom.** With an `expiry_serial` above the latest version's serial, cleanup deleted all 7 objects of a table. With a `next_serial` that was 1 too low, it deleted the latest version. With one of 2^64 - 1, the leader aborted on an allocation of 1.9 EB.

**Cause.** Reads checked the counts of manifests, chunks and the deletion log, but none of a head.

**Fix.** A head is damaged unless its latest version is within its retained range, and its counters are at most 2^62. Nothing is swept then, and the head can be restored or repaired like any damaged one.

**Test.** `head_with_an_impossible_counter_is_damaged_and_cleanup_deletes_nothing`.

**Left.** A forged head whose counters agree with each other is trusted, also if it claims to retain 2^50 versions. The random mutations of the release check were not run again.
