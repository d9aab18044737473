# P8: a 409 to a write without a condition was not retried

Found by an independent test by a model, on a mock. Users of S3 report the same answer to plain uploads.

**Cause.** Every 409 counted as a failed condition, which only conditional writes retry.

**Fix.** The code `OperationAborted` is transient for every request. Other 409s, such as that of an immutable blob, stay permanent.

**Test.** `test_conflict_of_a_plain_put_is_retried`.

**Cost.** None.
