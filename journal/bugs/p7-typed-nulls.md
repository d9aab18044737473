# P7: a column of nulls refused nulls of another type

Found by an independent test by a model.

**Symptom.** An `Int64` column of only nulls got 400, "expected Text", from a column that had held only nulls.

**Cause.** Nulls do not widen a column, and the types were compared before the values.

**Fix.** A type that does not fit is an error only in a batch that has a value. Widening by typed nulls was rejected: pandas types a column of missing values as float64, which would then refuse strings.

**Test.** `test_column_of_nulls_accepts_typed_nulls`.

**Cost.** Any column now takes nulls of any supported type.
