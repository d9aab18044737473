# H122: after one I/O error, the file store refused all writes but stayed ready

Found by an independent test by a model.

**Symptom.** Clients were told that there is no leader, while the store's `/readyz` was 200.

**Cause.** A failed `unlink` or `fsync` of the directory was recorded for good, and readiness ignored it.

**Fix.** A file that cannot be removed endangers only its own key: after a deletion and a restart, it would be that key's object again. So only the deletion of that key fails, until the removal succeeds. A failed `fsync` still stops all writes, since a second one may succeed without the lost changes, but it now fails `/readyz`.

**Rejected.** Exiting. On a disk that has become read-only, the restart fails, and reads would stop too.

**Test.** file store: `a_failed_removal_stops_only_the_deletion_of_its_key`. No test makes an `fsync` fail.

**Cost.** None.
