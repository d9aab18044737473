# A54: a paused list of files reports an expired version as damaged

Found by an independent test by a model.

**Symptom.** A query node paused in `GET /tables/{t}/files` until the version was swept. It then answered 503 `damaged_file` instead of 410.

**Cause.** `VersionLease::list_files` reported a missing metadata object without checking that the version was still retained.

**Fix.** It passes that error through `protect`, which checks the lease.

**Test.** table: `file_list_of_a_swept_version_reports_no_damage`.

**Cost.** None for an intact version.
