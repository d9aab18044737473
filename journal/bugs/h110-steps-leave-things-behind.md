# H110: A cancelled or failed step left things behind

Found by independent tests by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After an outage, no version expired for 30 minutes. | A group's swap opens the next transaction. If its outcome was unknown, nobody had that id. Other aborts gave up after 60 s. | The leader opens it again under the same request id, which also fences the swap, and aborts it. Background aborts retry for 30 minutes. |
| After a client disconnected from a commit of parts, its repeats and a racing part got 503 without end. | Only the attempt that wrote a seal could cancel it. | A task completes the seal. A create-if-absent record then accepts or cancels it, so others can too: a repeat commits under an accepted seal, and any request cancels one that is undecided after a minute. |
| Cleanup kept a published staged build's intermediate files. | The hold for staged queries covered all files of the build. | It omits intermediate files, which no query reads. |

A repeat cannot simply adopt an undecided seal: a part may have been acknowledged just before that was written.

**Tests.** `test_transaction_that_an_unconfirmed_swap_opened_holds_no_version`, `test_commit_that_ends_after_its_seal_leaves_no_part_undecided`, `test_repeat_completes_a_commit_whose_node_ended_after_its_seal_was_accepted` and `test_cleanup_deletes_the_intermediate_files_of_a_published_build`.

**Cost.** One more store request for each commit of parts. A write outside a group that never learns of its transaction leaves it to `--orphan-timeout`, like one whose node is killed.
