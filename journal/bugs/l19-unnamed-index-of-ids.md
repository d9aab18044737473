# L19: a later append ignores an unnamed pandas index of ids

Known to the project, and reproduced by an independent test by a model. Partly fixed.

**Symptom.** A frame with the unnamed index `[900000017, 700000003, 800000000]` is appended to a table without `__index_level_0__`. The append succeeds, and the ids are not stored.

**Cause.** Every filtered or sorted frame has such an index, of row numbers, and must load.

**Fix.** An index that cannot be row numbers is refused: one with a null, a negative value, or a value above 2^40, such as a time in milliseconds or a 64-bit id.

**What remains.** Smaller ids cannot be told apart. Those three ids, and those three rows taken from a frame of 10^9 rows, give equal Arrow tables with equal metadata: `test_ids_and_row_numbers_are_the_same_input`. The same holds for an unnamed `RangeIndex` of ids and a slice. Two other rules were rejected:

- Refusing every such index fails `add(frame[frame.price > 10])`, which 0.3.0 accepts.
- Storing it in a new column changes the schema after an ordinary append. Upserts that omit that column would then be refused.

**Tests.** `test_later_pandas_index_that_cannot_be_row_numbers_is_refused`. `test_later_unnamed_index_of_ids_is_stored_or_refused` is expected to fail.

**Cost.** One pass over the ignored index; not measured. A frame that got a row by `frame.loc[-1]` needs `reset_index(drop=True)`.
