# P50: a refused creation kept its idempotency key

Found by an independent test by a model.

**Symptom.** After `POST /tables` got 409 "already exists", the same key with another name got 409 too, although a write without a commit leaves its key free. 0.3.0 does the same.

**Cause.** The route bound the key to the name, in a record under `cluster/creation-keys/`, before it tried the creation.

**Fix.** It first reads the table's head, and binds nothing if the table exists: the leader then refuses the request or replays its first result. If a drop commits in between, the route binds the key after its transaction has opened, and before the commit.

**Tests.** `test_creation_of_an_existing_table_leaves_its_key_free`. `test_key_of_a_creation_that_races_a_drop_creates_one_table` guards the race.

**Cost.** One more read of the store for a creation with a key.

**Open.** A creation that loses a race for a free name, or that fails with 503, still binds its key to that name for a day. Deleting the record is unsafe, and was not tried: a concurrent repeat that has already read it could commit afterwards, and the key would then create two tables. `test_creation_that_loses_a_race_leaves_its_key_free` is expected to fail.
