# A116: a Thai or Lao phrase misses the row that equals it

Found by an independent test by a model. 0.5.0 has it too.

**Symptom.** The phrase `สีดำ` found no row, with or without an index.

**Cause.** A phrase is split into words without its last cluster, which a row may continue with marks. `ำ` is a letter, and so a cluster, but joins the consonant before it in one grapheme. The cut left `สีด`, a word of the dictionary. ICU4X ends no word inside a grapheme, so the row lacked that token.

**Fix.** The cut is before the last grapheme, whose characters every row has as tokens. Only queries change, so existing indexes need no rebuild. Indexing the missing words would have needed a new tokenizer version.

**Test.** `test_phrase_that_ends_in_a_grapheme_of_two_letters_is_found` failed without the fix. Of the 1,465 substrings of 340 pairs of words, 37 missed a row before, and none after. No row matched without the substring. 15,324 random substrings of translations in Thai, Lao, Khmer and Myanmar missed none, before or after.

**Cost.** Such a phrase reads the positions of one or a few more characters, and its score changes with its tokens.
