# A19: Korean letters matched or missed wrongly

Found by an independent test by a model.

**Symptom.** The phrases `ㅋㅋ` and `ㅠㅠ` missed `ㅋㅋㅠㅠ`, and `큐` matched it.

**Cause.** NFKC maps compatibility jamo to conjoining ones, and composes those with their neighbors.

**Fix.** Tokenizer version 3 puts a separator around each such letter during normalization, and removes it afterwards.

**Test.** `phrase_matches_exactly_the_rows_with_its_characters`, `index_of_version_2_keeps_its_tokens`.

**Cost.** A rebuild of the index. Speed was not measured.
