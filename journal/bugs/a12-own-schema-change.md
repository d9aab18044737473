# A12: A Python connection missed its own writes

Found by an independent test by a model.

**Symptom.** A query of a column or index that the connection had just added was refused. With
`version(None)`, it also missed its own rows.

**Cause.** Only a successful answer from an older version was repeated, and only if the query had no `version`
field.

**Fix.** A query that is refused for an outdated version is repeated once with `strong`, and `None` is no version.

**Test.** `test_connection_reads_its_new_columns_on_another_node`.

**Cost.** Such a query takes two requests. At first every invalid query did ([H30](h30-invalid-query-waits-for-the-store.md)).
