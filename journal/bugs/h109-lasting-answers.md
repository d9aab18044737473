# H109: a provider's lasting answer counted as an outage without end

Found by an independent test by a model, on mocks and on MinIO.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After 300 empty pages of Azure, no cleanup pass completed. | The timeout covered the wait for the next object, and a retry started at the first page. | Listings request pages themselves, and the timeout covers one. S3 Express refuses a page's offset, so it keeps the earlier listing. |
| A node with a wrong or expired static token neither exited nor served. | Only a 401 ended the start. | So does every refusal of a token, after the same 5 s. Throttling of the token service is still retried. |
| Under a lasting 403, a build was `running` without a cause. | Only the logs had the error of a task that is repeated without limit. | `wait_reason` has the latest one until the build progresses. It appears when the first attempt fails, after 60 s. |
| `verify` did not name an object that MinIO had found corrupt. | MinIO answers 503 `SlowDownRead`, which is retried like an outage. | `verify` reports the object if that answer lasts 10 s, the store's own record is readable, and one more read fails. |
| `table repair` failed on such a head. | The same. | A repair takes the head for damaged if that answer lasts 10 s, a HEAD of the same object succeeds, and one more read fails. It then continues as for a wrong checksum, so the operator chooses if the last commit is unproven. |

**Rejected.** Taking that answer for damage everywhere. MinIO also gives it while the drives of one erasure set are offline, and a repair would then replace an intact head.

**Tried and undone.** At first a repair applied that rule to the archive, the manifests and the checkpoints too. An independent test by a model then failed all GETs of a table's metadata for two minutes, behind a proxy that forwarded the HEADs. The repair discarded 63 of 71 intact versions with their keys, so a repeated append was stored twice. A head that is wrongly taken for damaged is rebuilt from the other objects, which must then be readable (`test_repair_during_an_outage_of_reads_discards_no_version_or_key`).

**On MinIO of January 2025,** with one drive and with four, a changed bit of an object's content failed only its GET. Its HEAD and its conditional PUT worked. A changed bit of its metadata failed the HEAD too, and the listing omitted it. With four drives, MinIO then applied a PUT with a wrong `If-Match`.

**Left.** In that second case a repair has no condition for its write, and cannot tell the damage from offline drives. It fails without effect, and the operator must remove that object first. The same holds for a corrupt manifest, checkpoint or chunk of the archive; `test_repair_skips_an_old_manifest_that_minio_cannot_read` is expected to fail.

**Tests.** `test_lasting_answers.py`. The test of `wait_reason` was an expected failure with a limit of 20 s, which is less than one attempt takes.

**Cost.** A repair or its dry run waits 10 s for each read of such a head.
