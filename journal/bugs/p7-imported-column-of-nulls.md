# P7: a column of nulls from an import never widened

Found by an independent test by a model.

**Symptom.** After a first import with a column of type `Null`, integers in that column were refused.

**Cause.** The schema came from the first object alone, so the planner ended all widening.

**Fix.** Each `inspect` task widens its first object's schema by its other objects, and the planner merges the tasks' types into the untyped columns. A column that all objects leave untyped can still widen. The stored outputs keep their format.

**Test.** `test_imported_column_of_nulls_widens`, `test_later_object_of_a_first_import_types_a_column`.

**Cost.** A first import reads the untyped columns of its objects once more.
