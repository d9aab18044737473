# L122: a `replace` with `if_greater` lowered a row of a repeated key

Found by an independent test by a model.

**Symptom.** A key has rows with the values 5 and 9, and the source has 4 and 9. After `since_version`, a delete by filter matches the 9 on both sides. The import committed the 4. Without the two rows of 9, it kept the 5. A filter that matched only the source's 9 had the same effect.

**Cause.** `KeyState::decide_rows` compared the rows from `since_version` with all rows of the source, including the deleted ones. The first round selected the keys with a greater stored row by the same comparison. The tests' model shared the rule.

**Fix.** Both compare with the source's live rows, and with its deleted ones only if the key has no others there.

That exception remains for two cases. If the source has the newer row of a key and a filter matches only that, the key is deleted. If the source has the older row, the stored one stays. So a key whose source rows are all deleted still loses its stored rows from `since_version`, as if the source lacked the key, unless one of them exceeds all the deleted rows.

**Tests.** `test_replace_compares_the_rows_that_a_delete_leaves` covers deletes on one side and on both, with and without a key in the filter, in the first round and in a catch-up. `test_replace_lowers_no_key_after_deletes_by_filter` compares 200 repeated keys with the model, and checks that no key's greatest value falls.

**Cost.** In the first round, a lookup and a byte for each row of the source.
