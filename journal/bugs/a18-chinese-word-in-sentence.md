# A18: `chinese` missed a word inside a sentence

Found by an independent test by a model.

**Symptom.** `格力` missed `正品格力大号加厚`.

**Cause.** Rows had only the words into which jieba split them, and that split depends on the neighbors.

**Fix.** In tokenizer version 3 a row has every character, every pair of characters, and every dictionary word of up to 12. A query is still split by jieba, and any other word becomes its pairs. Turning jieba's guesses off instead would split an unknown name into characters, which match unrelated rows.

**Test.** `chinese_finds_every_substring_as_words`, `index_of_version_2_keeps_its_tokens`.

**Cost.** About two tokens for each character instead of one and a half, and up to ten dictionary lookups. Not measured.
