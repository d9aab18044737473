# P1: no version expired after `--pin-ttl` was lowered

Found by an independent test by a model.

**Symptom.** After a change from 7 days to 1 s, even new versions waited 10.5 days.

**Cause.** One delay, from the highest `--pin-ttl` under which a lease might exist, applied to all versions.

**Fix.** The head's `short_lease_serial` marks the first version that no long lease can hold. Versions from there on expire after the short delay, while the earlier ones and their pins stay until the long one ends. The head [stores those as ranges](p1-short-terms-and-long-histories.md).

**Tests.** table: `shorter_pin_ttl_applies_at_once_to_later_versions_only`; `test_version_that_was_written_after_pin_ttl_was_lowered_expires`.

**Cost.** An optional field of the head.
