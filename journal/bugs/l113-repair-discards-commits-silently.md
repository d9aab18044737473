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

**Rejected.** Asking for `--manifest` whenever such a transaction exists: any running write has that form, and the operator would have one candidate to choose from.

**A commit without any evidence.** A last commit that wrote no file, and whose manifest was lost, still had its number assigned again.

| Option | Verdict |
| --- | --- |
| Such a commit writes a marker or the watermark | It costs those commits a write, and a loss of all recent objects takes the marker too. |
| Skip a billion numbers, like the other counters | The repair's count of lost versions, and the history of a `replace`, iterate over the gap. |
| **Skip a million numbers in each repair of a lost head** | Chosen. It is 17 minutes of 1,000 commits a second, all without a trace. |

The margin was first rejected because the bound on column ids grows by 2,048 for each version, and would overflow. `subtract_margins` now leaves it out of that bound, so a later restore across the gap still works.

**Left.** Nothing can name such a commit, so every repair of a lost head states that it would be lost. If the head and all objects of a repair are lost again, the next repair assigns the same numbers, unless the leader still has the head in memory. The store then has the same bytes as before the first repair, as after the restore of a backup, so no rule that reads the store can tell the two apart. A margin that grows with the clock would separate only repairs that are 17 minutes apart, since every counter finds earlier margins as multiples of a constant; a random one could be lower than a number that clients have seen. The files of a build or an import without a manifest are not kept.

**Tests.** table: `repair_losses.rs`; `test_repair_does_not_reuse_the_number_of_a_lost_commit_without_a_file`. Tests that name the version after a repair now add the margin.

**Cost.** A repair of a head skips a million version numbers, and one for each write that was running, and keeps its files for `--version-retention`. Release 0.5.0 neither writes nor sweeps the table during that time.
