# H104: the wait before a commit covered too little, or too much

Found by independent tests by models.

**Symptom.** A large delete beside an append committed before the query nodes had loaded it: 3,658 reads of the store followed. And while a restarted owner reloaded, a one-row append waited up to 47 s.

**Cause.** The preview of an update dropped all deletions once another write had committed, because the ids of the update's own fragments were then wrong. And a load's priority followed all that its shard lacked, so an append's files queued behind the reload.

**Fix.** The preview drops only the deletions that may be of the update's own fragments, or that no longer apply. The priority of a new file follows what its change adds.

**A `replace` with `if_greater`** dropped its deletions in the same way. Its resolution now names the id that its first new fragment had, so the preview moves those deletions to the new ids, and keeps the others that still apply. This case was found by reading, and was not run on real nodes.

**Tests.** `preview_keeps_the_deletions_of_an_update_after_another_write` and `preview_keeps_the_deletions_of_a_replacement_after_another_write` (table), `small_commit_does_not_wait_for_the_reload_of_a_restarted_owner` (tier), and `test_tier_has_loaded_a_large_delete_beside_an_append_at_its_commit`.

## Upserts and deletes with a text index

Found by a further independent test by a model.

**Symptom.** A one-row upsert or delete waited 13 to 49 s for a restarted or added node.

**Cause.** Its commit adds the term counts of the deleted rows, whose first load waits for all parts of the segment.

**Fix.** While a node still loads the files that searches of a shard need, a commit does not wait for its derived resources, and they start last. Afterwards it does wait. Otherwise steady writes could replace each such load before its end, and the node would never be ready.

In one run of the script, the upserts took 0.2 to 0.7 s, and one 6.6 s, against 27 s before. The cause of that one was not examined; the node read 1 MB a second.

**Test.** `test_delete_does_not_wait_for_the_text_index_of_a_restarted_node`.
