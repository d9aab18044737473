# H9: a large update or an index restore starved

Found by an independent test by a model.

**Symptom.** A large update never committed under small upserts of its keys, nor an `indexes_only` restore under repeated purges.

**Cause.** Each rebase indexed many rows again, which took longer than the 8 s for which the leader delays other writers.

**Fix.** After one rebase that took longer than that, the next ones build no segment. The rows are committed uncovered, as those of an append are after three rebuilds have overtaken it. Longer reservations would stop the other writers for as long.

**Tests.** `test_large_update_commits_under_small_upserts`, `test_index_restore_commits_under_repeated_purges`. Expected to fail: `test_large_update_commits_under_small_updates_on_a_slow_store`.

**Cost.** Queries scan those rows until `auto_index` or a rebuild covers them.
