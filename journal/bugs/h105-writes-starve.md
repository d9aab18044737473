# H105: Writes starved behind pins and each other

Found by independent tests by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Beside queries of old versions on 8 nodes, an append took 35 s. | Each node swapped the head for its pins. The leader writes a manifest between its read and its swap, so it lost nearly every race. | After a swap that has pinned, a node asks the leader to pin. So the leader loses at most one race for each of its swaps. |
| On GCS, large upserts got 503. | A commit that waited 10 s for reservations was dropped, and its repeat joined the end of the queue, for 60 s. | A commit keeps the position of its first copy. Every 2.5 s the leader answers `Queued`, which restarts the 60 s. |
| One-row upserts beside them took 23 s. | A group waited for every large writer. | The waiting group goes first after each turn. The next group needs an upload, so a large writer gets the turn between them. |
| With store requests of 4 s, a large update stopped others four times for 30 s, and got 503. | Others gave up after 60 s, which limited a reservation to 30 s. | With `Queued` they do not, so a repeated reservation grows to 2 minutes. |

The first fix waited 10 s for the leader, inside the query. An independent test by a model paused the leader, and every query with a shorter timeout failed and started that wait again. A short hedge alone would not do, since pins that give up on a starved leader starve it further. So a waiting node also sends probes, which need no swap. It pins by itself once a probe is 200 ms late, or after 3 s, and both times outlive the query.

**Tests.** `test_append_commits_while_queries_pin_old_versions`, and the simulations of `stagedex-table/tests/simulation/fairness.rs`.

**Cost.** A pin that follows another takes one more read of the head, and a request to the leader. A node's first such pin waits 0.2 to 0.4 s for a paused leader. Each waits 3 s for a leader that has lost only the store, until that steps down. Large upserts share their turns with groups. A writer that dies after a slow rebase delays the others for up to 2 minutes, and one whose rebase takes longer still gets 503.
