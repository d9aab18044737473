# H59: a damaged object of the archive stops all writes, and has no repair

Found by an independent test by a model.

**Symptom.** After one changed bit and a restart of the leader, appends, builds, restores, cleanup and the drop all got `damaged_file`, for good. The last chunks are replaced every 32 writes, so a backup rarely has them. 0.3.0 has it too.

**Cause.** The leader loaded the whole archive before any command, including the cleanup that would have expired the chunk.

**Fix.** A damaged chunk now expires like an intact one.

- A chunk of versions stays listed, so a copy from a backup still repairs it. Writes and expiry continue. Nothing is swept until its versions have expired, since their files are unknown.
- A chunk of outcomes is discarded, with the earlier ones of its kind, once the archive's record is two hours old. Every idempotency key in it has then outlived its promise. Until then the leader refuses every command, so no repeat is applied twice.

Letting a restore or a drop discard outcomes at once was rejected: a repeat of a forgotten append would be stored again, and that of a forgotten drop would remove the next table of the name.

**Tests.** table: `damaged_version_chunk_stops_only_the_sweep_until_it_is_repaired_or_expires`, `damaged_outcome_chunk_stops_writes_until_its_idempotency_keys_have_expired`.

**Cost.** The builds of a discarded chunk are no longer listed. While a chunk of versions is damaged, the leader tries it again with each read of the head.

**The record** has the only list of the chunks. A [repair](../table-repair.md) rebuilds it, and ends the wait for damaged outcomes.
