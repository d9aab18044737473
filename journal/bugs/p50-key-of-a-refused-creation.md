# P50: a refused creation kept its idempotency key

Found by an independent test by a model.

**Symptom.** After `POST /tables` got 409 "already exists", the same key with another name got 409 too, although a write without a commit leaves its key free. 0.3.0 does the same.

**Cause.** The route bound the key to the name, in a record under `cluster/creation-keys/`, before it tried the creation.

**What failed.** The first fix bound nothing if the table existed. That left a creation that loses a race for a free name, or fails with 503. Deleting the record afterwards is unsafe: a concurrent repeat that has already read it could still commit, and the key would create two tables.

**Fix.** The record lists transactions. A creation opens its transaction, adds it to the record by a conditional write, and then commits. A request with another name aborts the listed transactions, and replaces the record only if none has committed. An unknown outcome, or a record of an earlier release, keeps the key bound.

**Tests.** `test_creation_keys.py`, and those of `creation_keys.rs`.

**Cost.** A creation that is refused for its key leaves a head without a table, like any aborted one.
