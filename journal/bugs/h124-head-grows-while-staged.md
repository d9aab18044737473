# H124: The head grew while an appending import was staged

Found by an independent test by a model.

**Symptom.** It had 10 to 11.5 kB after 3,000 appends, against at most 3.8 without the import.

**Cause.** Merges proceed beside such an import, but the head kept their compacted fragments for any open build.

**Fix.** It keeps them only for the transactions that index stored fragments: builds, `auto_index`, and imports that resolve later writes.

**Test.** `test_head_does_not_grow_while_an_import_is_staged`.
