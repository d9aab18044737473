# L17: A pandas `Period` was stored as its ordinal

Found by an independent test by a model.

**Symptom.** 2024-01 became the integer 648.

**Cause.** Extension types are read as their storage types.

**Fix.** A column of `pandas.period` is refused, in Arrow and Parquet. Refusing all extension types would also
refuse UUIDs, JSON and tensors, whose storage is their value.

**Test.** `pandas_period_is_not_stored_as_its_ordinal`.

**Cost.** None.
