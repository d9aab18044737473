# H40: one damaged listing refused the writes of a healthy table

Found by an independent test by a model. It was a regression of the [fix of L37](l37-older-head-put-back.md), and in no release.

**Symptom.** After one bit of a transaction id changed in a cleanup pass's listing, every write got `damaged_file` until the next pass. `verify` reported an older head under the same fault.

**Cause.** The check of the head's lineage took a listed key as proof, and a listing has no checksum.

**Fix.** A key counts only if a HEAD request finds its object. If none does, that pass fails with a retryable error and sweeps nothing, since the damaged key may have been the only evidence. Writes continue.

**Test.** `test_damaged_listing_is_no_evidence_of_an_older_head`.

**Cost.** None for a healthy table. With an older head, one HEAD in each pass, and in `verify` one for each object that it lists.
