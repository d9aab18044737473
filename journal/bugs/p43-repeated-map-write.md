# P43: a repeated write of dicts conflicts after its map column is removed

Found by an independent test by a model.

**How it showed.** An `add` with an idempotency key got 409 when it was repeated after a restore to a version without its map column.

**Cause.** Since the fix of P36, the client sends a dict as entries only if the table has a map there, so the request's fingerprint depends on the schema.

**Fix.** None was tried. Without the fix of P36, the first write would be refused too. A fix needs one encoding of dicts that the service can cast to either type. A struct has a field for each distinct key, so it is quadratic for a map, and entries need a union for the values of a struct.

**Test.** `test_repeated_map_write_returns_its_result_after_a_restore` is expected to fail.
