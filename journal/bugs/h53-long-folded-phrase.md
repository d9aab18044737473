# H53: a frequent long folded phrase timed out

Found by an independent test by a model, as a regression of the fixes for [A31](a31-phrase-of-mixed-stems.md). No release has it.

**Symptom.** With `french+ascii_folding`, a phrase of 19 words that each of 300,000 rows contains got 503 after 30 s. 0.3.0 took under 1 s.

**Cause.** The query had 64 clauses, and each decoded all positions again. The positions of words beyond the combinations were read for one row at a time.

**Fix.** There are at most 4 combinations. The further words exclude rows by their document lists first, and their positions are read for a batch of rows. The matches are the same.

**Test.** `reads_of_a_folded_phrase_are_a_small_multiple_of_an_unaccented_one`.

**Cost.** Only the first two words with two stems raise the score of a row that has both. That query takes about 2.6 s of CPU in a debug build, against 0.7 s in the release build of 0.3.0. With a cache of 4 KiB, it takes 2.1 to 3.4 s against 0.7 s. These are three runs each on an overloaded machine, where one further run timed out.
