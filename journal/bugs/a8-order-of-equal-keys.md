# A8: Pages repeated a row if two rows shared key and score

Found by an independent test by a model.

**Symptom.** Pages of one row returned an appended row twice, and never the indexed row with its key and text.

**Cause.** A search cut ties off by addresses within segments, and the merge sorted by addresses in the table. Vector search did the same.

**Fix.** Both order by the address in the table.

**Test.** `rows_with_equal_keys_and_values_are_in_table_order_in_all_segments`.

**Cost.** None.
