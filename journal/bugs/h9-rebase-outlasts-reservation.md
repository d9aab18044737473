# H9: a large update or an index restore starved

Found by an independent test by a model.

**Symptom.** A large update never committed under small upserts of its keys, nor an `indexes_only` restore under repeated purges.

**Cause.** Each rebase indexed many rows again, which took longer than the 8 s for which the leader delays other writers.

**Fix.** After one rebase that took longer than that, the next ones build no segment. The rows are committed uncovered, as those of an append are after three rebuilds have overtaken it.

With store requests of over a second, even that rebase took longer. Longer reservations had been rejected because they stop the other writers, but a starving writer already stopped them for 8 s in every round, for up to 300 s. So a repeated reservation now lasts 1.5 times as long as the writer's last round, up to 30 s, which is half of the time for which the others retry.

**Tests.** `test_large_update_commits_under_small_upserts`, `test_index_restore_commits_under_repeated_purges`, and `test_large_update_commits_under_small_updates_on_a_slow_store`, which took 71 s with requests of 1.2 s.

**Cost.** Queries scan those rows until `auto_index` or a rebuild covers them. A writer that dies after a slow rebase delays the others for up to 30 s. A rebase of over 30 s can still be overtaken until it gets 503.
