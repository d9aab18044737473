# P3: the repeat of a drop, or of an aborted append in parts, got 409

Found by an independent test by a model.

**Symptom.** Of two overlapping drops with one key, one got "the transaction was aborted". A large `add` that had been interrupted could never be repeated with its key after the orphan timeout.

**Cause.** A drop aborted all other transactions, its own repeats included. An append in parts binds its key when it opens, and an abort kept it bound.

**Fix.** A drop closes the drops that have its key with its own result. An append that ends without a commit releases its key, as a single request does. A build keeps its key, since `retry` repeats it.

**Tests.** table: `overlapping_repeats_of_a_drop_both_succeed`, `drops_with_one_key_are_safe`, `aborted_append_in_parts_releases_its_key`.

**Cost.** `POST /transactions` with the key of an aborted transaction returns a new id.
