# A104: a `vector_key` query misses the connection's own write

Found by an independent test by a model.

**How it showed.** Through a coordinator, 21 to 49% of the searches by the key of a row that the connection had just added raised `NotFoundError`.

**Cause.** Only a 400 or 413 named the version that it was checked against, and the client repeated only those with `strong`.

**Fix.** A 404 of a query that has selected a version names it too. The client repeats any error whose version is outdated.

**Test.** `test_vector_key_finds_a_row_that_the_connection_wrote` failed without the fix.

**Cost.** None.
