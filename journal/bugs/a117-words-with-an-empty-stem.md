# A117: words whose stem is empty match each other

Found by an independent test by a model. 0.5.0 has it too.

**Symptom.** Under `greek`, `ιστός` also found `όταν`, `έως` and `ίδιο`, and with `prefix` it found nothing. `leri` under `turkish` and `உங்கள்` under `tamil` also lost their rows with `prefix`.

**Cause.** A Snowball stemmer may remove a whole word as a suffix. The empty string was then one term of all such words, which no vocabulary lists.

**Fix.** In tokenizer version 5, which is new in this release, such a word is its own term. It loses its accents, so `ΙΣΤΟΣ` still finds `ιστός`. Dropping it like a stop word would have hidden nouns. An index of an earlier version keeps its tokens, and the bug, until it is rebuilt.

**Tests.** `test_word_without_a_stem_finds_only_its_row` failed without the fix. `words_without_a_stem_match_each_other_only_before_version_5` also checks the capitals, and the tokens of version 4.

**Cost.** Such a word no longer finds its other inflections that had the empty stem.
