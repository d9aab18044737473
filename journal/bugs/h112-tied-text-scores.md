# H112: Tied text scores and a rare `and` took time for every row

Found by an independent test by a model, and by a run on 2.2 billion rows, in which a word of every row timed out.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Five million tied matches took 1.6 s | Each was scored, and its key was read | Rows that tie are found as a set, and searched in order of their keys |
| An `and` with three matches took time for each row of its common word | Without a threshold, each posting became a candidate before the matches filtered it | Few matches are a list, which provides the candidates |

[The design](../text-ties.md) has the figures, and the cases that remain.

**Tests.** `ties.rs` compares searches with the ranking of all matches, for six orders of keys, and counts the tested rows. `search_memory.rs` shows that a rare `and` allocates
nothing for its common word. `queries_whose_matches_tie_match_the_oracle` adds pages, deletes, shards and the other fields.

**A fault that the fix exposed.** `limits.rs` then showed a search for 20,000 rows of stored parts 1.03 MiB above its free memory, with 1 MiB allowed. The collector's vectors doubled without a reservation. They now reserve first.
