# L100: imports with `if_greater` deleted rows of a repeated key

Found by an independent test by a model.

**Symptom.** A `replace` with an exact export kept one of a key's three rows. It dropped an append that did not raise the column, and a filter that deleted one row of a key deleted the others. An upserting import skipped its row and still deleted a lesser stored one (N2).

**Cause.** Each pair of rows was decided alone, and the key of every deleted row counted as deleted.

**Fix.** One task [decides on all rows of a key](../whole-key-resolution.md). A filter deletes a whole key of the source only once the table has none of its rows from `since_version`. An append that the source would replace without its having raised the column is a conflict that names the key.

**Tests.** `test_replace_decides_on_all_rows_of_a_key`, `test_replace_names_the_key_of_an_append_that_it_cannot_resolve`, `test_upsert_replaces_all_rows_of_a_key_or_none`, `test_all_ways_of_writing_equal_the_model`.

**Cost.** One more round in the first catch-up of a `replace`, and in each after a delete by filter. The outputs of the tasks have changed, so such an import fails if it runs across the upgrade, with an error that says to retry it.

## Regressions of the fix

Found by an independent test by a model.

**An exact export revived a row that was updated and then deleted.** The filter matched only the new values, and the key's greater row was unchanged, so the source won. The history now [records updated keys](../whole-key-resolution.md#replace). The model shared the wrong rule, so its tests gained an oracle that needs no rule: an exact export changes no row, or conflicts. Tests: `test_replace_revives_no_row_that_was_updated_and_deleted`, `test_replace_with_an_exact_export_changes_no_row`, `test_model_keeps_all_rows_after_an_exact_export`.

**A worker exceeded `--memory-limit`.** A task held all rows of 2^19 keys, and a reservation above the capacity is granted as the whole capacity. A search that does not fit now fails, and both callers repeat it with half as many keys. That costs more searches on a small worker. The rows of a single key are still held whatever their number. Test: `test_replace_resolves_repeated_keys_within_the_memory_limit`.
