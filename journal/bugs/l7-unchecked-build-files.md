# L7, L8 (K5): a build published files that nobody had read

Found by an independent test by a model.

**Symptom.** One bit of a compacted data file of 46 MB changed in the store. The rebuild committed it, and cleanup later deleted the intact source. An import, and a rebuild's large index files, behaved alike.

**Cause.** Before a commit, the leader read only the smallest 32 MiB of a build's files, and the sizes of the others. Query nodes check what they load, but they load no vector column, may lack room, and may be down.

**Fix.** The workers verify all other files of the build in tasks of the stage `file_check` (`final_files.rs`), 16 MiB at a time, while the query tier loads. A damaged file invalidates its task, as before. The tasks write nothing, so they share the unlogged scheduling of `verify`; a new leader repeats them.

Reading each file right after its upload would cost the same bytes and no time at the end. It was not chosen, because a build can last hours, and its first files would be unchecked for that long.

**What remains.** Damage after the check. A read shows only the state at that instant, and the swap of the head is a later request, so no protocol on one copy closes that interval; neither does it differ from damage after the commit. The previous version stays restorable for `--version-retention`, and `stagedex verify` finds such damage.

**Tests.** `compaction_does_not_replace_an_intact_file_with_a_damaged_one` (faults); the third case of `final_file_that_is_corrupted_before_the_seal_is_recomputed` (builds).

Index files have since been [checked while the build runs](../shuffle-speed.md#after-the-last-task).

**Cost.** One more read of everything that a build publishes, by the workers, after the last task ([figures](costs.md#040)). A build of over 32 MiB needs a worker until then.
