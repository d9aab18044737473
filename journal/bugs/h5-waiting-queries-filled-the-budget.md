# H5: queries that waited for the store made a node refuse cached ones

Found by an independent test by a model.

**Symptom.** During an outage, about 1,600 waiting `strong` queries caused 429 for `bounded` ones.

**Cause.** Each holds its part of the budget of request bodies until its timeout.

**Fix.** The last eighth of that budget admits no query with `strong`, `version` or `min_version`.

**Test.** `test_waiting_strong_queries_leave_room_for_bounded_ones`.

**Cost.** Those queries get 429 an eighth earlier.
