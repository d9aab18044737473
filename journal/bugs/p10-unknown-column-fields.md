# P10: unknown fields of a column were ignored

Found by an independent test by a model.

**Symptom.** A column with `"default": 0` was added without a default.

**Cause.** The type also serves responses, and allowed unknown fields.

**Fix.** It refuses them.

**Test.** `test_column_with_an_unknown_field_is_refused`.

**Cost.** The command line of this release would refuse a column with a new field in a response.
