# H100: One invalid or widening write made its whole group commit alone

Found by independent tests by a model.

**Symptom.** Under 1,000 clients, hundreds of valid upserts got 429 after 60 s. The triggers were a delete with `text_match`, an update of a key in a damaged file, and the first fraction in an integer column.

**Cause.** A declined write commits alone, at a few a second, and never returned to a group. The leader declined every member after any error of a group, and every write that arrived before a widening had committed.

**Fix.**

- After an error, the leader repeats the failed step for eighths of the group, down to single writes. It declines those that fail alone, and commits the others. If none does, it halves the group.
- A node runs one schema-changing write of a table at a time, and then forwards the others again. Another node's write that finds the schema changed, when it opens or when it is stale, aborts and joins a group. So upserts and updates change the schema in one commit. An append is never stale, so each node may commit one.
- The members of a group that was aborted, or rejected after a change of the schema, are sent again.

| Option, not built | Why not |
| --- | --- |
| Commit the halves of a failed group | About 20 serial commits for one write among 1,000 |
| Widen within a group | It repeats the rules for excluded rows, stored dates and text indexes |
| The leader declines one write, and holds the others | It cannot tell when that write has ended, and would need a timeout |

**Tests.** `test_concurrent_upserts_of_the_first_fractions_share_commits`, and in the writer `write_of_a_lost_file_leaves_the_others_in_their_group`, `delete_with_text_match_leaves_the_others_in_their_group` and `writes_that_need_the_same_schema_open_few_transactions`. The owner uses threads, so the simulation runs the search and the forwarding against models: `few_round_trips_find_exactly_the_failing_writes` and `concurrent_writes_of_several_nodes_change_the_schema_in_one_commit`.

**Cost.** A failing write delays its group by up to four rounds of reads, or of uploads. Writes that would widen only rows which they do not apply still commit alone, one at a time on each node.
