# H14: a disconnect during the opening of a transaction leaked it

Found by an independent test by a model.

**Symptom.** The transaction stayed open until `--orphan-timeout`, and 10,000 of them blocked the table's writes.

**Cause.** The guard that aborts a dropped request existed only after the leader's response.

**Fix.** A task opens the transaction and returns the guard, which aborts it if the request has gone. An append in parts with an idempotency key has none, because a repeat continues it.

**Test.** `test_append_whose_client_disconnects_leaves_no_open_transaction`.

**Cost.** One task for each write. Not measured.
