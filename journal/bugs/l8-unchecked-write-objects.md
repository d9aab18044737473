# L8 (K4): a write published files and manifests that nobody had read

Found by an independent test by a model.

**Symptom.** The store acknowledged an upsert's data file, deletion file or manifest, and held other bytes. The write got 200. Queries worked from the copy that the writer had handed to the query nodes, until those restarted. After a damaged manifest, no version could be read or restored.

**Cause.** Nothing read the stored copy before the swap of the head.

**Fix.** `Store::upload_verified_file` and `put_verified_payload` compare the stored object with the upload as it streams back, and upload it again while it differs, within the usual 60 s of retries. Writers use them for every file, and the leader for manifests, chunks, the archive and a compaction's deletion files.

**What remains.** Damage after the read; see [the build's files](l7-unchecked-build-files.md).

**Test.** `write_uploads_an_object_again_that_the_store_damaged` (faults). `one_random_key_takes_few_reads_after_many_upserts` keeps its limit of 20 reads for finding a key, and now also limits the read-backs to the uploads.

**Cost.** One GET for each uploaded object. A small write has two more round trips to the store in sequence, one for its files and one for its manifest, and three if it also writes a deletion file ([figures](costs.md#040)). The write of one key in that test may take 21 reads in all, where 20 were the limit.
