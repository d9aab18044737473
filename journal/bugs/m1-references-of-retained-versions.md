# M1: cleanup's memory grew by 100 KiB with each retained delete

Found by an independent test by a model.

**Symptom.** At 640 MiB, 7,000 one-row deletes on a table of 512 data files killed every leader in turn, in its first cleanup pass.

**Cause.** A changed fragment rewrites its chunk of 512, and the leader cached every path of every retained chunk.

**Fix.** The leader scans each version once, in order. It keeps the chunks of the last one, and for each object a 64-bit hash and the range of serials that refer to it. An object is live if one of its ranges has a retained serial. A collision can only keep an object longer. Keeping only each object's last serial was rejected, because a pinned old version would then keep the files of all later ones.

The cache now depends on history, which has two hazards. A dry run works on a clone, since it expires versions that may still be pinned. The cache is reset if an older copy of the head has given its last serial to another version.

**Tests.** table: `retained_delete_costs_a_leader_under_3_kib` (before: 99,747 bytes held and 121,942 at the peak; after: 1,177 and 1,760), `sweep_is_exact_around_restores_pins_and_dry_runs`, `sweep_keeps_the_commits_that_an_older_copy_of_the_head_lacks`.

| A new leader's takeover and first pass, one run each, on a loaded machine | Peak |
| --- | --- |
| Processes: 7,000 deletes under the real 0.3.0, whose leader died at 640 MiB | 158 MiB resident |
| Processes: 23,000 deletes | 160 MiB resident; 61 s |
| Processes: 66,000 restores | 167 MiB resident; 20 s |
| Simulation: 600,000 restores, one a second for a week | 306 MiB allocated, 130 MiB held |

The runs with processes stopped after 1,000 s, short of the 70,000 deletes that were planned. By extrapolation from the test, a week of one delete a second peaks at 1 GiB, mostly in the listing. The leader still loads a table's whole archive before its first write (K19).

**Cost.** None known. A new leader's first pass still reads every retained manifest and chunk.
