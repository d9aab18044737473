# L28: digits were stored as a count of time units

Found by an independent test by a model.

**Symptom.** The string `0930` became 00:15:30 in a `Time32(s)` column.

**Cause.** Text that was no time of day passed the check, and Arrow then parsed it as an integer.

**Fix.** The text must be a time of day, also in a partition. A JSON number must be within one day.

**Test.** `test_time_that_would_become_another_is_refused`.

**Cost.** Such values are refused.

**Follow-up.** A further independent test by a model stored 86400 in a `Time32(s)` column, which Python read as
midnight. The upper bound is now exclusive, and the same test has that case.
