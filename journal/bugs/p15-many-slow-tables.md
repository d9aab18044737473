# P15: 16 slow tables delayed the cleanup and takeover of all others

Found by an independent test by a model.

**Symptom.** While the listings of 20 tables were retried, no version of another table expired.

**Cause.** Each held one of 16 permits for the 60 s of its retries.

**Fix.** A table returns its permit after 5 s, and continues without it.

**Test.** `test_versions_expire_while_listings_of_many_other_tables_are_retried`.

**Cost.** Up to 16 more passes start every 5 s while earlier ones run, each with its listing in memory. Not measured.
