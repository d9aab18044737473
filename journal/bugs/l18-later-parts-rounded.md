# L18: The first part of a first load made a vector that rounded later parts

Found by an independent test by a model.

**Symptom.** A first `add` of 77 MB began with lists of zeros. 1700000000.123 in its second part came back as 1700000000.0. Two files of one `append`, or two objects of one import, did the same.

**Cause.** Inference sees one input. The later ones were converted as for any vector column, although nobody had chosen that type.

**Fix.** If a write itself makes a column a vector, and the name is not that of an embedding, its later inputs pass the test that the first one passed: each value is a float32, or the text of one (`Input::with_exact_vectors`). Otherwise the write is refused, and the error names both types that can be declared.

Turning the column into a list instead cannot be exact: the stored parts no longer know whether a float32 arrived as `0.1` or as `0.100000001`.

**Tests.** `test_later_part_of_a_first_add_is_refused_instead_of_rounded`, `test_later_object_of_an_import_is_refused_instead_of_rounded`, `test_later_part_of_a_first_add_may_hold_embeddings`. The first replaces an expected failure that demanded a list.

**Cost.** Such a load is refused, also if its first file has float32 and a later one true float64. Later parts of an unnamed vector column in JSON or float64 are checked like the first.

**Measured cost.** A further independent test by a model loaded 10 files of 384 dimensions into a column `values` of a new table. CPU time rose from 1.7 s to 6.1 s for float32 values as JSON, from 0.9 s to 4.0 s for float64 Parquet with six decimals, and from 1.8 s to 6.4 s for its import. `keeps_digits` formats each element twice. An embedding's name or a declared type avoids the check.
