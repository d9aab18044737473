# H66: One damaged ETag ended a starting coordinator

Found by an independent test by a model.

**Symptom.** The coordinator exited with "the store applied 0 of 16 concurrent writes".

**Cause.** The probe of conditional writes raced on the ETag of one response.

**Fix.** If no write wins, it reads the object, and races again if that has another ETag. A race with two winners is never repeated.

**Test.** `test_damaged_etag_ends_no_starting_coordinator`.

**Cost.** None without the damage.
