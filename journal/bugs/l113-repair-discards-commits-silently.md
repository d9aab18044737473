# L113: a repair discarded commits silently, and lost keys, a drop and a pinned version

Found by an independent test by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Commits whose manifests were lost with the head were not reported, and their version numbers were assigned again. | Only manifests counted as evidence. | A transaction that has files and no recorded end may have committed. The repair names it, and skips a number for it and for each one that opened between the last known commit and it. |
| The next pass deleted the files of those commits, and of a rejected candidate. | Their transactions were closed. | `discarded_transactions` keeps the files until the restored version expires. |
| The key of a failed import, whose retry had committed, imported the rows again. | No manifest had the failed outcome. | An import's manifest has the imports that have failed since the previous one. |
| After the loss of a dropped and swept table's head, the repair gave 404, and the next creation restarted the counters. | Only `tables/TABLE/` showed that the name was used. | A newest checkpoint that is a drop shows it too. |
| The repair of the archive expired a pinned version. | Only a successor or a chunk proved a manifest. | If its successor has been swept, so have the manifests of failed swaps. The only manifest with a retained serial is then the committed one. |

The repair also fenced forwarded writes before it raised the transaction counter. It now does so afterwards too; this came from a review, and has no test.

Since a checkpoint now shows that a name was used, the manual's steps to discard a table also delete `checkpoints/TABLE/`. A second independent test by a model found that omission.

**Rejected.** Asking for `--manifest` whenever such a transaction exists: any running write has that form, and the operator would have one candidate to choose from. Skipping a billion version numbers in every repair: the bound on column ids grows with that distance.

**Left.** A commit after the last one with a file, which has no file itself and whose manifest is lost, leaves no evidence. Its number can be assigned again. Every repair of a lost head now states that such a commit would be lost. The files of a build or an import without a manifest are not kept.

**Tests.** table: `repair_losses.rs`. `test_repair_does_not_reuse_the_number_of_a_lost_commit_without_a_file` is expected to fail.

**Cost.** A repair skips a version number for each write that was running, and keeps its files for `--version-retention`. Release 0.5.0 neither writes nor sweeps the table during that time.
