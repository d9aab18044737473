# A14: a restore of indexes committed segments of another column type

Found by an independent test by a model.

**Symptom.** A restore of the table undid a widening of dates, or removed a vector column that was then added with another dimension. An `indexes_only` restore brought the old segments back. Queries on the column failed, and `verify` passed.

**Cause.** The commit checked only the index's definition against the current schema.

**Fix.** The restore keeps an index's segments only if its columns and the key have the same ids, and the same or wider types. Otherwise it indexes the current rows again, as it does for revived ones; a refusal would have broken restores that worked. `verify` compares the dimension of each vector segment, and the value type of each scalar file, with the column.

**Tests.** writer: `restore_of_indexes_builds_those_again_whose_column_has_changed`; query: `index_of_another_column_type_and_a_reused_column_id_are_reported`.

**Cost.** Such a restore builds the whole index on the node that receives it.
