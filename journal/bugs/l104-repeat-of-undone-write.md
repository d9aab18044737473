# L104: the repeat of an undone write reported success and stored nothing

Found by an independent test by a model.

**Symptom.** After a restore, or a repair that discarded a commit, a queue's consumer sent its writes again with their idempotency keys. Each got 200 with its first `row_count`, and the rows stayed missing. The restore had not said that it undid any write.

**Cause.** An outcome answered a repeat for as long as its table existed. Nothing recorded which versions the latest one descends from.

| Option | Verdict |
| --- | --- |
| Free the keys of undone writes | A delayed attempt would apply a write that the operator has just removed. |
| Refuse every key from before the last restore | A write that the restore kept would be sent again under a new key, and take effect twice. |
| Mark the undone outcomes | It rewrites the archive, and a restore of a version before that restore must unmark them. |
| Undone ranges in the manifest | Every later manifest would carry them, and a damaged latest manifest would hide them. |
| **The head lists each restore with its source** | Chosen |

**Fix.** `protocol/restores.rs` follows that list backwards from the latest version. A key, or a committed transaction, whose version is not on that path gets 409 with the first result. A restore with `indexes_only` counts only for builds and drops of indexes. A repair adds itself to the list, and recovers the entries since the checkpoint from the manifests. The same path gives `undone_version_count`. Restores of 0.5.0 and earlier have no entry.

A repeat that opened its transaction before the first attempt committed still gets the first result, since the two are concurrent.

This also settles P43, whose repeat got 409 for another body after a restore had removed its column. That restore has undone the write, so 409 is now the right answer, and its message says so.

**Left.** An independent test by a model found that a key still gets 200 if 0.5.0 or earlier made the restore, since those releases recorded no source. It ends when the key expires. `key_is_refused_after_a_restore_by_an_earlier_release` is expected to fail.

**Tried and undone** (8e0dde50). A cleanup pass inferred the source: the last earlier version with the restore's fragments and deleted rows. Another independent test by a model got a false 409 from it in three histories, and a client that follows that answer writes twice:

| Versions of 0.5.0 | Wrong inference | Result |
| --- | --- | --- |
| 3 append, 4 restore of 2, 5 restore of 3, 6 append; 5 expires | 4 is the last restore | The row of 3 twice |
| 3 delete, 4 restore of 2, 5 the same delete, 6 restore of 3, 7 append of that key | 6 restores 5, which has equal rows but other ancestors | The row of 7 deleted |
| 3 append, 4 build, 5 restore of 2, 6 restore of the indexes of 4 | 6 is a whole restore of 5 | A needless rebuild |

Equal rows do not prove ancestry, and the old manifests do not say which kind of restore made them. A narrower inference, for the last restore only and without expired versions, was not built: it would serve only keys from just before one upgrade. Without it, all unrecorded restores precede the recorded ones, so no write in effect is refused.

**Tests.** table: `undone_writes.rs`; `test_undone_writes.py`. The history checker now requires the 409 exactly if the write, build or import is undone (`repeated_submission_must_be_refused_exactly_if_its_build_is_undone`).

**Cost.** About 50 bytes of the head for each restore, before compression, until no earlier version is retained or has an outcome. A whole restore passes once over the leader's list of versions.
