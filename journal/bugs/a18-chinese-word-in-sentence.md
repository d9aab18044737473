# A18: `chinese` missed a word inside a sentence

Found by an independent test by a model.

**Symptom.** `格力` missed `正品格力大号加厚`.

**Cause.** Rows had only the words into which jieba split them, and that split depends on the neighbors.

**Fix.** In tokenizer version 3 a row has every substring of up to three characters, and every dictionary word of up to 12. A query is still split by jieba, and any other word becomes its substrings of three. Turning jieba's guesses off instead would split an unknown name into characters, which match unrelated rows.

The first fix indexed only pairs. A further independent test by a model found that the name `李小福` then matched `李小龙`. A guessed word of four or more characters still matches a row with three consecutive ones of them.

**Test.** `chinese_finds_every_substring_as_words`, `chinese_name_does_not_match_another_with_the_same_start`, `index_of_version_2_keeps_its_tokens`.

**Cost.** About three tokens for each character instead of one and a half, and up to ten dictionary lookups. With pairs alone, an index of random Han characters, the worst case, took 66 MiB instead of 11. The further cost of triples was not measured.
