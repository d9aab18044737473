# K19: the leader holds a table's whole archive (open)

A known issue of 0.3.0, reproduced by an independent test by a model.

**Symptom.** A leader reads every chunk before its first write, and holds about 130 MiB for 600,000 retained versions, in simulation.

**Cause.** `Archive::reload` loads all chunks.

**State.** No fix was tried. The chunks of outcomes must precede the first write, because a repeated request may be in any of them; they cover two hours. Those of versions could load later, but the first cleanup pass, which starts at the takeover, reads all of them. Since [the summaries](../reference-summaries.md), the records are all that grows: 70 bytes a version. A pass still needs one record of each chunk, to name its summary.

**Test.** Expected to fail: `test_new_leader_needs_only_the_newest_archive_chunks_for_an_append`.
