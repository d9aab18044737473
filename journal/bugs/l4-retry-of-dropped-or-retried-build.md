# L4: `retry` wrote to another table, or appended an import twice

Found by an independent test by a model.

**Symptom.** The retry of a dropped table's import or build committed to the table that reused the name. A second retry of one aborted import doubled its rows.

**Cause.** A build was found by its id without a look at the incarnation, and nothing linked an import to its retries.

**Fix.** `Leader::get_transaction` gives 404 for a build of a predecessor. Until the name is reused the status stays, so that a waiting client learns of the drop. A retry also passes the incarnation to `Head::open`, because a drop can follow the lookup.

The `request_id` of an import's retry is a hash of its predecessor's id. The head already admits one transaction for each `request_id`, so the retries form a chain, and a request walks it past the failed ones. A successor closes after its predecessor, so its outcome expires later. A lock in the leader was rejected: an open whose outcome is unknown can land after the lock is released. Retries made by 0.3.0 have random ids, and are found in the list of builds by their fingerprint.

**Tests.** builds: `table_that_reuses_a_name_has_no_build_of_its_predecessor`, `all_retries_of_an_import_append_its_rows_once`.

**Cost.** One read of the head for each failed retry in the chain. The message that opens a transaction has a new field. No change of format.

**Across the upgrade.** Found by a further independent test by a model: an import and its retry by 0.3.0 each started a chain, and both committed. The check and the chain now start at the first listed ancestor. Test: `retries_of_an_import_and_of_its_retry_by_release_0_3_append_its_rows_once`. Ancestors whose outcomes have expired, after at least a day unless the table has very many builds, no longer link their retries.
