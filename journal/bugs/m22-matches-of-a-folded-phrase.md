# M22: one folded phrase exceeded a query node's memory limit

Found by an independent test by a model, as a regression of the fix for [H53](h53-long-folded-phrase.md). No release has it.

**Symptom.** With `french+ascii_folding`, a phrase of three words over 256 rows of 100,000 times `créée` took a node of 704 MiB to 794 MiB.

**Cause.** For a word beyond the combinations, the matcher collected and sorted 16 bytes for each start and stem of a whole batch.

**Fix.** It marks the matching starts in a bitmap, and removes the others in place.

**Test.** `matches_of_a_folded_phrase_are_not_buffered`.

**Cost.** None known. Like any phrase, it still holds 4 bytes for each start of a batch.
