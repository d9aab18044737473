# H112: A zero vector takes time for every row

Found by an independent test by a model.

**Symptom.** On 400,000 unit vectors, the zero vector took 0.5 to 1.3 s under `l2` and `dot`. An ordinary query took 3 ms, and an exhaustive one 43 to 87.

**Cause.** All rows tie. Each passed every stage of the search, and its original vector was then read by its address.

**Fix.** Under `dot` every product is zero, so the hits are the smallest selected keys that have a vector. A shard lists those as for a query without a ranking, and skips the index. If over 65,536 of the smallest keys have null vectors, it searches as before.

Under `l2` the hits are the shortest rows. Among normalized rows only rounding decides that, so a right answer needs every original vector. A shard now refuses the query with `invalid_input` once over 16,384 rows, beyond four times the limit, tie with its hits. Rows of different lengths, rows that are zero, and smaller selections are searched as before. Returning any of the tied rows was rejected: the codes would hide a row that is 1% shorter.

**Test.** `zero_vector.rs` in the tests of `stagedex-search`.

**Cost.** Under `l2`, a query that was slow now fails. `exhaustive` gives the earlier answer, about ten times as fast. A query that is merely near zero, such as the mean of many rows, is as slow as before.
