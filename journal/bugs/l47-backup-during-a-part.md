# L47: after a restore from a backup, a commit named a missing data file

Found by an independent test by a model.

**Symptom.** Parts ended while the store was being copied. The load was repeated on the copy, and committed files that the copy lacked.

**Cause.** A copy is no snapshot, and query nodes store parts without a coordinator. The record of a part was taken as proof of its files.

**Fix.** The commit checks that each file of each part exists, and the transaction's schema too. Otherwise it aborts, which frees the idempotency key, so that the next repeat loads everything.

**Test.** `test_commit_of_a_part_that_lacks_an_object_releases_the_key`.

**Cost.** One HEAD request for each file of an append in parts, 64 at a time.
