# N4: A rebuild forgets what sampled queries taught the index

Known from [the design of the sample](../sampled-queries.md).

**Symptom.** Sampled queries had widened an index's searches threefold. After a restart of the query nodes, the next rebuild had no sample, and searched as narrowly as the first build.

**Cause.** A plan knew the segment whose model it reuses, but not the index that it replaces.

**Fix.** `PlanRequest::replaced_segment` names a segment of the index with the same name and column. If the metric and the dimension are equal, a build with under 32 sampled queries keeps at least its widening, and a larger sample replaces it. The widening is stored as `inherited_widening`, which 0.5.0 ignores. `measured_query_recall` stays null without a sample, because that build did not measure it.

**Test.** `test_rebuild_keeps_the_widening_until_enough_queries_show_that_it_is_needless`.

**Cost.** None. Calibration still ignores the filters and limits of the sampled queries; the search widens itself for those.
