# P109: A purge ends a staged build of another index

Found by an independent test by a model. A second one found the other symptoms, in the first fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The purge committed at once, and the staged build ended in `conflict`. | A purge neither waited for a staged build, nor did that build index the compacted fragments again. | The build [indexes them again](../erasure.md#a-staged-build-of-another-index), and its queries wait for that. |
| Of 96 publications during a purge, 16 ended the purge in `conflict`, and 2 the build. If the purge compacted nothing, both committed, and the new index had a purged value. | Only a staged build adopted an index after its first round. And each build could commit between the other's last plan and its swap. | A purge adopts too. The head answers the later commit with `StaleSegments`, and its build plans another round. |
| A staged build kept the purged rows in the bucket until it ended, for up to 30 days. | It holds every version since its base, and its segments and log have their values. | It [ends when those versions are due to expire](../erasure.md#what-a-staged-build-holds). |
| A whole restore across two `replace`s started a compaction. | It kept the latest `twice_kept_end_id`, which is above all restored fragments. | It takes the marks of replacements from its source. |

**Tests.** `test_staged_build_survives_a_purge_of_another_index`, `purge_does_not_wait_for_a_staged_build_which_indexes_the_moved_rows`, which replaces a simulation that expected the conflict, `purge_and_publication_both_commit_in_any_order`, and the last three of `test_erasure.py`. Of 60 publications at random times during purges, beside appends, all committed, and so did the purges.

**Cost.** A build or import that is still staged `--version-retention` after a purge ends in `conflict`. With the default retention and timeout, none is. A purge takes longer by the index that it adopts. The head has the optional field `first_purges`.

## A fourth publication

Found by an independent test by a model, with a proxy that held the purge's seal. 50 random races did not show it.

**Symptom.** A purge that four publications overtook between its seal and its swap committed without rebuilding the fourth index, which kept a deleted value. If it compacted, it ended in `conflict`.

**Cause.** After three stale commits, a build cleared `requires_segments`, and the head then skipped `has_outdated_plan` too.

**Fix.** That limit applies only to imports, whose rows may commit uncovered. Removing it alone could have made a build repeat its commit without end: on a table without fragments, an adopted index got no job. It now gets an empty one, like the build's own indexes. And a build that is stale twice with the same plan ends in `conflict`.

**Test.** `purge_rebuilds_the_index_of_each_publication_that_overtakes_its_commit`, with no, some and all rows deleted.

**Cost.** A purge, or a rebuild that compacts, takes one more round for each publication that overtakes it, without a limit.
