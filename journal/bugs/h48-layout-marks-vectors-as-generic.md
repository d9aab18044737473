# H48: a read of a damaged data file with valid checksums never returned

Found by the fuzz target `fragment`.

**How it showed.** A layout marked the vector column as not plain, and a page of that column had too few repetition levels. A read of single rows looped forever.

**Cause.** The layout alone decided which columns the `parquet` crate decodes. Its `skip_records` does not notice that the levels have run out.

**Fix.** The layout must have one column for each field of the Parquet schema, and mark every field of a plain type as plain. Otherwise the read fails with `damaged_file`. Formats 1 and 2 have the same plain types.

**Test.** `a_vector_column_that_the_layout_marks_as_generic_is_reported_as_damage` did not return without the fix.

**Cost.** One comparison for each column when a footer is parsed. Not measured.

The `parquet` crate still decodes lists and maps, so only the checksums keep their damaged pages from that loop.
