# L119: an Iceberg partition value replaced a stored value, and a nested one was ignored

Found by an independent test by a model.

**Symptom.** With an identity partition of a `double`, 19.99 was imported as 19.989999771118164 after a delete by `pyiceberg`, which rounds the values of a rewritten manifest. A nested partition field that a data file lacked was null.

**Cause.** Both formats had Delta Lake's rule, that a partition value replaces the column. Iceberg uses it only for a field that the file lacks. And only top-level columns were searched for a partition's source.

**Fix.** A partition value is the default of its field, at any depth of structs. Delta Lake's layout marks its partition columns as never read from a file. A file that lacks the whole struct of a partition field with a value is refused.

**Tests.** `test_partition_value_does_not_replace_the_value_of_the_data_file`, `test_nested_partition_field_that_the_file_lacks_has_the_partition_value`.

**Cost.** An import reads the identity partition columns that a data file has. A null partition value still makes its field null without reading it.
