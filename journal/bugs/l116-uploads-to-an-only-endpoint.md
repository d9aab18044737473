# L116: a build committed a file that only the empty store had

Found by an independent test by a model.

**Symptom.** A single file store restarted without its volume during a purge. The worker uploaded the rewritten rows, the leader verified them, and the commit succeeded once the volume was back. Every query then got `damaged_file`. It needs a leader that reads no head meanwhile, since a missing head fails the build.

A second symptom was a regression of the [first fix](l116-endpoint-restarted-empty.md). A node that had started on the empty store refused appends with 503 until it restarted.

**Cause.** On one endpoint, only uploads that are read back checked the store's record. And a node kept the id of the first record that it read, which was then the one that it had written to the empty store.

## Uploads

| Option | Verdict |
| --- | --- |
| Read the record beside the verification of `final_files.rs` | A verification takes many reads, each of which would need it. It leaves out the build log and the records of multipart appends. |
| Read it beside each PUT, as with several endpoints | A proxy can hold the PUT until the store has restarted, while the read passes at once. |
| **Read it after each PUT that is no update** | Chosen. An update fails by itself on an empty store. |

The check had a second mistake, also in the writers' uploads and with several endpoints: its read was retried. If the empty store stopped between the PUT's response and that read, the retry reached the volume and passed. A check now makes one attempt, with the PUT's timeout, and its failure repeats the PUT. At first a failed check beside a PUT was repeated when the PUT had ended, so that one failed read did not repeat a large upload. An independent test by a model then had a commit confirmed that only an empty MinIO held: its response came after the volume was back, and the second check passed. `test_write_is_repeated_if_its_check_found_an_empty_store_before_its_response` shows that.

## Nodes that start on the empty store

| Option | Verdict |
| --- | --- |
| Accept an older record | A restored backup has a new timestamp, and an empty store can have a clock that is behind. |
| Only coordinators write the record, and other nodes wait | It fails if the coordinator restarts too, and breaks scripts that start a query node first. |
| **Keep the record of the first volume that has a table** | Chosen. A store without a table has nothing to lose. |

Until a process has seen a table, each check first lists `heads/`.

**Left.** A cluster on which a table was created while the volume was absent has data on two volumes. Its nodes keep to the one that they wrote, and refuse writes to the other until they restart. So do nodes that started while all of several endpoints were empty. Reads of an empty store still report `damaged_file` or a missing table.

**Tests.** `test_build_commits_no_file_that_reached_only_an_empty_store` and `test_nodes_that_started_on_an_empty_store_write_once_its_volume_is_back` failed without the fix.

**Cost.** On a single custom endpoint, one small GET after each PUT that had no check, and one listing for each process. A cloud service has neither.

## Heads on an empty MinIO

An independent test by a model found that one unconfirmed swap creates a head there. A node that had started on the empty store took that for a table, and refused appends until it restarted.

| Option | Verdict |
| --- | --- |
| Require a manifest beside the head | An unconfirmed upload leaves one too. |
| Move to an older record, by a time in it | A leader that has confirmed writes to the newer volume would then create their head on the older one, without its files. |
| **Mark a volume as unused until a write of a head is confirmed there** | Chosen. The stores of earlier releases lack the marker, and so count as used. |

**Test.** `test_node_does_not_keep_to_an_empty_store_that_got_an_unconfirmed_head`. **Cost.** One PUT and one DELETE in the life of a store. In a copy without `_store/`, nodes keep to the volume only from its first commit on.
