# A100: Recall is 0.36 to 0.94 under filters, after appends and deletes, and on chunked documents

Found by an independent test by a model. Release 0.4.0 has 0.96 or more on the same tables.

**Symptom.** Queries like an appended source whose filter excludes it, filters on appended topics or on long documents, near-duplicates under a filter, and unfiltered queries on 2 million chunks all miss hits. Up to a fifth of the queries get none.

**Cause.** The search ended when its last rounds had found nothing. But rounds counted leaves and partitions, selected or not; partitions were ordered without their radius, so those of one document came last; and the 60 rows that the rule follows could be one document.

**Fix.** [Fair rounds](../vector-fair-rounds.md). It changes only the search, so existing indexes are fixed as they are.

| Reproduction | Before | After |
| --- | --- | --- |
| A filter that excludes an appended source | 0.44 | 0.985 |
| That source deleted | 0.81 to 0.88 | 0.987 |
| A date range of appended topics | 0.85 to 0.89 | 0.983 |
| One appended topic | 0.90 to 0.92 | 0.994 |
| 2 million chunks, no filter | 0.92 | 0.988 |
| Tenants with long documents; with a projection | 0.82; 0.93 | 0.985; 0.978 |
| Near-duplicate groups | 0.90 to 0.94 | 0.986 to 0.992 |

**Test.** The gate's cases in `geometries/uneven_rounds.rs`, of which 0.5.0 fails all but `selected_appended_topics`, and the generator's seed 17. The gate now judges each filter by itself (N3), and fails a case in which 1% of the queries have no true hit.

**Second test.** An independent test by a model found a regression of this fix (0.915 instead of 0.987, under `dot` after two appends) and three older gaps. [Their causes and rules](../vector-fair-rounds.md#rows-that-the-rounds-rank-too-late) have the cases of `geometries/mixed_sources.rs` and `small_appends_of_one_source`, which all fail without them.

**Cost.** Ordinary data reads as many bytes as before, in [16% more time, or up to a third more under a filter](../vector-fair-rounds.md#cost). The 2 million chunks read 30 MB a query instead of 7.8, and 42 in 0.4.0.

**Third finding.** The generator's seed 3018 had 0.93 under a filter of 1%, because [the rule judged from about ten rows](../vector-fair-rounds.md#few-near-rows). It now has 0.98.

**Fourth finding.** A few built rows of another source had 0.84 to 0.90, and two groups of queries that share their hits had 0.900 and 0.936 under a filter. Both kinds of query are [unlike those of the calibration](../vector-query-classes.md). They now have 0.96 to 1.00. The tests are the gate's `few_built_rows_of_a_source`, `central_descriptors` and `central_proportions`, and `test_queries_find_the_few_built_rows_of_their_source`.

**Fifth finding.** Measuring the conditions of that rule showed 0.85 to 0.95 under a filter that keeps those rows and 2 to 20% of the others, because [the rows themselves made the query count as ordinary](../vector-query-classes.md#distant-queries-under-a-filter). It now has 0.98 or more, and such filters read up to 2.5 times as much on tables with dense clusters. The test is the filters of `few_built_rows_of_a_source`.

**Still open.** The rule for those built rows [has conditions](../vector-query-classes.md#remaining).
