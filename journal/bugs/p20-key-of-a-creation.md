# P20: the key of a creation refused its table's first write

Found by an independent test by a model.

**Symptom.** An append with the idempotency key of `POST /tables` got 409, although that route has its own set of keys.

**Cause.** The head looked up all its transactions in one set.

**Fix.** The lookup hashes a creation's key once more. The stored hash is unchanged, so the keys of earlier releases still match.

**Test.** table: `creation_and_a_write_of_its_table_may_share_a_key`.

**Cost.** None known.
