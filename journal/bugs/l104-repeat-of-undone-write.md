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

**Fix.** `protocol/restores.rs` follows that list backwards from the latest version. A key, or a committed transaction, whose version is not on that path gets 409 with the first result. A restore with `indexes_only` counts only for builds and drops of indexes. A repair adds itself to the list, and recovers the entries since the checkpoint from the manifests. The same path gives `undone_version_count`.

A repeat that opened its transaction before the first attempt committed still gets the first result, since the two are concurrent.

This also settles P43, whose repeat got 409 for another body after a restore had removed its column. That restore has undone the write, so 409 is now the right answer, and its message says so.

**After an upgrade.** An independent test by a model found that a key still got 200 if 0.5.0 had made the restore, since that release recorded no source. A cleanup pass, of which a new leader starts one at once, now finds it: a restore has the fragments and deleted rows of its source, so the last earlier version with those is the source, or equal to it. A false 409 would make a writer apply its write twice. So the search stops at an expired or damaged version, and then leaves the earlier restores without an entry too. It reads one manifest for each undone version, once, and only while an earlier commit has an outcome. A repeat before that pass ends, and that of a build which changed no fragment, can still get its first result.

**Tests.** table: `undone_writes.rs`; `test_undone_writes.py`. The history checker now requires the 409 exactly if the write, build or import is undone (`repeated_submission_must_be_refused_exactly_if_its_build_is_undone`).

**Cost.** About 50 bytes of the head for each restore, before compression, until no earlier version is retained or has an outcome. A whole restore passes once over the leader's list of versions.
