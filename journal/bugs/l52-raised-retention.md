# L52: a raised `--version-retention` did not keep every listed version

Found by an independent test by a model.

**Symptom.** `--pin-ttl` was lowered, and the retention then rose from 1 s to 7 days. Versions that were still listed expired within a minute. A version that a pin had kept did the same.

**Cause.** Such versions lie below `expiry_serial`. Cleanup released them when their lease ended, because it took everything below that serial to be past the retention.

**Fix.** They are released only below the serial that the current retention permits.

**Tests.** table: `raised_retention_keeps_the_versions_that_a_lowered_pin_ttl_left`, `raised_retention_keeps_a_version_that_a_pin_left`.

**Cost.** If its successor has expired, such a version's retention counts from the next retained version, so it stays a little longer.
