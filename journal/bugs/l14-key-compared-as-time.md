# L14: A string key was compared as a time

Found by an independent test by a model.

**Symptom.** `id = parent` matched the key `2024-01-31` with `2024-01-31T00:00:00Z`.

**Cause.** Only comparisons with a literal checked whether the column is the key.

**Fix.** A comparison of two columns records whether one is the key.

**Test.** `key_compares_as_text_with_a_column`.

**Cost.** The filter that nodes exchange has one more field.
