# L54: a JSON write nulled a struct's second field of one name

Found by an independent test by a model.

**Symptom.** A struct had two fields `a`. A JSON upsert or update set the second to null, and one of Python dicts copied the first into it. JSON results and `to_pandas` showed only the second.

**Cause.** Only the names of columns had to be unique, but fields are matched by name too.

**Fix.** No column can be created with such a type. One that an earlier release created takes Arrow and Parquet values, and refuses JSON objects and dicts. Only Arrow results show both of its fields.

**Test.** rows: `struct_with_duplicate_field_names_is_neither_created_nor_written_by_name`.

**Cost.** A first append with such a struct is refused.
