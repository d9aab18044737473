# L8 (K4): uploads to GCS and Azure had no checksum

Found by an independent test by a model, on a mock of both services.

**Symptom.** A body that changed on its way was stored and committed.

**Cause.** `object_store` sends a checksum only to S3.

**Fix.** Files and manifests are now [read before their commit](l8-unchecked-write-objects.md), and intermediate files by the tasks that use them. A conditional write, such as that of a head, takes effect at once, so it carries `Content-MD5` (`content_md5.rs`). An Azure account key signs that header, so such a request is signed again. Large files have no MD5, which would be a second check of them and far slower than their own checksums.

**Test.** `conditional_write_to_gcs_or_azure_that_is_damaged_in_transit_is_repeated` (providers). The real services remain untested.

**Cost.** An MD5 of each head, lease and log record.
