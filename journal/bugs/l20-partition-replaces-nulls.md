# L20: A partition replaced some of a file's own nulls

Found by an independent test by a model.

**Symptom.** Row groups or batches with only nulls got the value of the directory, and others did not.

**Cause.** Each decoded batch decided whether the file has values.

**Fix.** The file decides once, by reading the column up to its first value.

**Test.** `partition_replaces_no_null_of_a_file_that_has_values`.

**Cost.** One more read up to that value for each part, and one more pass over JSON Lines without it; not
measured.
