# M8: a struct could have any number of fields

Found by an independent test by a model.

**Symptom.** After a column with 50,000 fields was added, an append of 20,000 keys exhausted the node.

**Cause.** Only top-level columns were counted, for the limit and for the size of a batch of nulls. An append also searched the struct once for each omitted field.

**Fix.** A table has at most 16,384 leaves. Parquet input already had that limit on its schema, so no Parquet file is newly refused. Batches are sized by the width of their structs, and an append does not look for omissions, which it ignores.

**Test.** `test_wide_struct_is_refused_or_takes_appends_within_the_limit`.

**Cost.** An existing table with more leaves takes writes, but no further column. Near the limit, a small append is still slow: on a heavily loaded machine, 20,000 keys beside a struct of 16,000 fields took 194 s to reach the limit on decoded rows, in 203 MiB.
