# H59: the leader cannot tell an earlier archive record from a damaged chunk

Found by an independent test by a model.

**Symptom.** The first fixes of [H59](h59-damaged-archive-has-no-repair.md) and [L75](l75-metadata-object-with-other-content.md) caused two regressions, which no release has:

- The record's key held the record from a backup of the idle table. It listed no outcomes, and a swept chunk of versions. The leader tolerated that chunk, and applied a repeated append twice.
- A chunk of versions with its predecessor's content stopped writes, expiry and the drop for good.

**Cause.** A chunk that is missing, or has other serials than the record says, does not show which of the two is wrong. The leader always blamed the chunk in the first case, and the record in the second.

**Fix.** A missing chunk of versions stops writes again, as in 0.3.0. A chunk with other serials counts as damaged, and expires, if the record's list of versions is current: its last chunk is no older, by sequence number, than the manifest of the head's first recent version.

**Tests.** table: `earlier_archive_record_whose_chunk_was_swept_stops_writes`, `version_chunk_with_the_content_of_its_predecessor_stops_only_the_sweep`.

**Cost.** A deleted chunk of versions stops writes and the drop until it is copied back. So does a chunk with other serials that outlasts the newest chunk, as a pin can make it. Each read of the head takes one more request for each unreadable chunk.
