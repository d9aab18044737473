# P12: An upsert of a null struct was refused

Found by an independent test by a model.

**Symptom.** An upsert was refused if one row had `None` for a nested struct, and another omitted one of its fields.

**Cause.** pyarrow's conversion puts valid, empty values below a null struct, so the first row seemed to omit that field too.

**Fix.** That of [L15](l15-python-inference.md): the client builds structs itself, with nulls below a null struct.

**Test.** `test_null_struct_omits_none_of_its_fields`.

**Cost.** None.
