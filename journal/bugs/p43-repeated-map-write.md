# P43: a repeated write of dicts conflicts after its map column is removed

Found by an independent test by a model.

**How it showed.** An `add` with an idempotency key got 409 when it was repeated after a restore to a version without its map column.

**Cause.** Since the fix of P36, the client sends a dict as entries only if the table has a map there, so the request's fingerprint depends on the schema.

**Fix.** That of L104. Only a restore to a version before the write removes a column that the write used, and such a restore undoes the write. Its repeat must then get a 409, whatever its bytes: the first result would report rows that the table lacks. While the write stands, the column stays a map or keeps its zone, so the bytes are the same.

A hash of the client's input, in place of that of the body, was therefore not built. It would change no outcome. Nor was one encoding of dicts for both types: a struct has a field for each distinct key, so it is quadratic for a map.

**Test.** `test_repeated_map_write_conflicts_only_once_a_restore_has_undone_it` replaces the expected failure, which asked for the first result of an undone write.
