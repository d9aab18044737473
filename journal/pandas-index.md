# The unnamed index of a pandas frame

**Problem.** Labels and the row numbers of a sorted frame are the same bytes. Eight fixes of L41 guessed from the operation, the dtype and a mark on query results, and an upsert of `to_arrow().to_pandas().sort_values(...)` still overwrote the stored index.

**Choice.** The caller passes `index=True` or `index=False` where the table stores an index. The service refuses such an index in the Parquet or Arrow of an upsert or update, so no HTTP parameter is needed: a plain column replaces the stored one. The mark, the dtype rules and the limit of 2^40 on row numbers are deleted.

Requiring the argument for pandas' default index too was rejected. That index is never sent, so it overwrites nothing, and `reset_index(drop=True)` was the documented remedy.

**A named index of objects.** pandas inferred a dtype for it, which rounded picoseconds and large `Interval` bounds. Treating it as an object column failed three tests, because that refuses nanoseconds and intervals that had been stored exactly. The inferred dtype is now used only if every value prints the same.
