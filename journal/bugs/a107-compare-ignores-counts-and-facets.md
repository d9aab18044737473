# A107: `build compare` ignores counts and facets

Found by an independent test by a model.

**How it showed.** Facet queries with `limit` 0 had overlap 1 against an export that had lost every brand. Ten overlaps of 0.8 failed `--min-overlap 0.8`. A `vector_key` that the export lacked failed the whole command.

**Cause.** It compared only keys, scored two empty results as 1, and compared a sum of floats exactly.

**Fix.** The overlap of a query is the lowest of those of its rows, its count and each facet. A query that finds nothing on either side is left out, and the command fails if all are. An absent `vector_key` is an empty result. The comparison allows for rounding.

**Test.** `test_compare_covers_counts_and_facets` and `test_compare_passes_at_exactly_the_min_overlap` failed without the fix.

**Cost.** The same queries may score lower.
