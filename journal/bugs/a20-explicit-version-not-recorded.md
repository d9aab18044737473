# A20: a connection read a version before one that it had named

Found by an independent test by a model.

**Symptom.** After `.version(N)`, about 1% of the next queries through a coordinator read N - 1.

**Cause.** A query of an explicit version returned before the connection recorded it.

**Fix.** It is recorded like that of any other query, and so are those of `list_versions`, `list_files` and
`verify`.

**Test.** `test_connection_never_reads_a_version_before_one_that_it_saw`.

**Cost.** A second request if the next node lags.
