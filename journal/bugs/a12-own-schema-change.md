# A12: A Python connection missed its own writes

Found by an independent test by a model.

**Symptom.** A query of a column or index that the connection had just added was refused. With
`version(None)`, it also missed its own rows.

**Cause.** Only a successful answer from an older version was repeated, and only if the query had no `version`
field.

**Fix.** A query that is refused as invalid is repeated once with `strong`, and `None` is no version.

**Test.** `test_connection_reads_its_new_columns_on_another_node`.

**Regression.** A further independent test by a model paused the store: a syntax error then became
`UnavailableError` after the whole timeout. The client now asks the node for its version with an empty query,
and repeats without `strong` if that is current. Sending `min_version` did not work, because it waits for the
store too. Test: `test_invalid_query_on_a_current_node_needs_no_store`.

**Cost.** An invalid query takes up to three requests. It needs the store only on a stale node, or within a
second after the connection saw a new version.
