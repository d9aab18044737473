# H45: A vector column took the cache room of a returned column

Found by an independent test by a model, as a regression of [the fix of H31](h31-exact-ranking-in-an-outage.md). No release has it.

**Symptom.** A table had duplicate vectors, and the cache had room for its text column or its vectors. With the store paused, 17 of 20 `bounded` text queries that returned the text failed. Before that fix, none did.

**Cause.** The load plan places all columns smallest first, and treated the vectors as one of them. They also preceded the filter codes of short columns.

**Fix.** Vector columns that only rank hits are placed after the other columns and filter codes of all tables and announced changes.

**Test.** `test_vector_column_does_not_displace_a_returned_column`.

**Cost.** A node with room for only one of the two reads the vectors from the store, as in H31.
