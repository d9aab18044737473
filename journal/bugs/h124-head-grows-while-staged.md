# H124: The head grows while an appending import is staged

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** It had 10 to 11.5 kB after 3,000 appends, against at most 3.8 without the import.

**Cause.** Merges proceed beside such an import, but the head keeps their compacted fragments for any open build.

**Test.** `test_head_does_not_grow_while_an_import_is_staged`, which is expected to fail.
