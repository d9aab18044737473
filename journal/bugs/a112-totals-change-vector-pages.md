# A112: Vector pages repeated rows if only the first asked for a count or facets

Found by an independent test by a model.

**Symptom.** 9 of 600 queries repeated a row within three pages of 24.

**Cause.** Totals cover the nearest 100 rows, so they raised the first search from `limit` to 100 candidates. A later page without
them assumed the first page of the smaller search.

**Fix.** The totals of a plain vector query come from a search of their own, and its pages are those of the query without totals.
Searching for 100 candidates in every query would make the common case pay instead.

An independent test found that a page whose `offset` is no multiple of `limit` then spanned two windows, and could be unsorted. It is
now a slice of one search, as without totals.

**Test.** `test_totals_do_not_change_the_rows_of_a_vector_page`.

**Cost.** Such a query makes one more search, for `limit` rows.
