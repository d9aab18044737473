# P101: valid Delta Lake and Iceberg tables were refused

Found by an independent test by a model. Eight of its eleven ways ended with [the new decoder of Iceberg's manifests](../lakehouse-metadata.md). These are the other three.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A list of floats that was added to a struct got the type `Utf8View`. | A file that lacks such a list got untyped nulls, so that a later file could make it a vector. That also applied within a struct, which never widens. | Only a top-level column gets untyped nulls. |
| An added embedding column became `Text`, if the ninth file had only nulls. | Each `inspect` task infers a schema from its first file. The second one failed for the unknown dimension, and the planner then stopped looking for a type. | In an import, vectors that are all null make an untyped column. |
| A Delta Lake table was refused after a partition column was widened. | Widening rewrites no `add` action, and the old text was parsed as the new type. | A decimal may have a smaller scale, and a `timestamp_ntz` may be a date. Both convert exactly. `delta.typeChanges` is not needed for that. |

**Relatives.** The second also refused a table whose first file has only null vectors, or that has no vector yet, and it showed in a directory of plain Parquet. All three are fixed. An append still refuses such a file.

**Tests.** In `inputs/test_delta.py`: `test_list_of_floats_that_was_added_to_a_struct_keeps_its_type`, `test_added_embedding_column_whose_first_file_has_only_nulls_is_a_vector`, `test_embedding_column_without_values_becomes_a_vector_in_a_later_import` and `test_widened_type_applies_to_earlier_partition_values`. In `inputs/test_table_metadata.py`: `test_object_whose_vectors_are_all_null_leaves_their_type_to_a_later_one`.

**Cost.** A table whose struct already has the wrong field keeps it, and must be created again.

**Empty lists.** A file whose vectors are all `[]` failed the import, unless an earlier file of its task had given the dimension. The survey of an imported object now leaves such a column untyped, as it does for nulls. If no object gives a type, decoding reports the same error. `test_import_accepts_an_embedding_column_whose_first_file_has_only_empty_lists` and `test_empty_list_of_the_first_file_is_kept_or_refused` failed without that. As in any inference, a file's first 128 lists stand for it.
