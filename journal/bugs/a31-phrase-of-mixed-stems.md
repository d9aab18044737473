# A31: a folded phrase missed a row with mixed stems

Found by an independent test by a model.

**Symptom.** With `french+ascii_folding`, the phrase `première détaillée` missed `premiere détaillé`, although each word matched.

**Cause.** An accented word can have two stems. A query had one phrase of all first stems and one of all second stems, and that row needs one of each.

**Fix.** A query has a phrase for each combination. Indexes are unchanged.

Combinations double with each such word, so there are at most 4 (64 caused [H53](h53-long-folded-phrase.md)), with at most 2,048 tokens in all. The first fix let all further words share one choice, and still missed rows. Now each further word accepts either stem: it is left out of the intersection and the bounds, and is checked in the positions of each candidate.

**Test.** `test_folded_phrase_matches_a_row_that_mixes_both_kinds_of_stem`, with up to 800 words, and `long_folded_phrase_needs_one_stem_of_each_word`.

**Cost.** A phrase has up to 4 clauses instead of 2; H53 has the measurements. Clauses add up, so a row with the phrase's own accents gains more over an unaccented one than before.
