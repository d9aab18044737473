# L26: null lists were unreadable in a scalar type

Found by an independent test by a model.

**Symptom.** A column whose first rows were null lists of type `list<null>` took a number, and then failed
with "Cannot cast LIST".

**Cause.** The fragment stores a list, the schema allows any later type, and no cast exists between them.

**Fix.** The decoder returns nulls of the column's type for rows that are all null. Refusing the later value
would have left harmed tables unreadable, and would have missed two concurrent appends.

**Test.** `test_null_lists_stay_readable_in_any_later_type`.

**Cost.** None.
