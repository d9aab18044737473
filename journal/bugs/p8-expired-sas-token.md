# P8: an expired Azure SAS token counted as a permanent error

Found by an independent test by a model, on a mock. No test has run against Azure.

**How it showed.** A build failed after 0.5 s, and cached queries got 503 `internal`.

**Cause.** The list of answers to expired credentials lacked the 403 with "Signature not valid in the specified time frame".

**Fix.** It is in that list, so the store counts as unreachable.

**Tests.** `test_cached_queries_are_answered_after_an_azure_sas_token_expires`, `test_build_waits_while_the_azure_sas_token_of_its_worker_is_expired`.

**Cost.** None.
