# A43: Recall is 0.82 to 0.93 near families that are appended, or a minority

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** 40,000 rows of 768 dimensions have the families of [A35](a35-small-dense-families.md), but only in 5% of the rows, or only in 8,000 appended rows. Queries near the families have a recall@10 of 0.82 to 0.93.

**Cause.** A build stored the error from aligned tails only if over 2% of its held-out rows showed it, and a small append had no held-out rows. A search also added too little of that error, above all under `dot`. The second pass needs a row of the family to pass the first.

**Partial fix.** Two held-out rows suffice. A projected segment of at least 1,024 rows that inherits its calibration measures the error with 48 of its rows. A bound adds 0.8 of the error instead of 0.6, up to 30% of the bound or, under `dot`, all of it. An existing index needs a rebuild.

| Data | Recall@10 before, after | Rows scanned before, after | Refine codes before, after |
| --- | --- | --- | --- |
| Appended families, `l2` | 0.82, 0.960 | not measured | not measured |
| The same, `dot` | 0.87, 0.971 | not measured | not measured |
| 5% in families, `l2` | 0.927, 0.958 | 22,564, 25,597 | 5,480, 9,949 |
| The same, `dot` | 0.843, 0.954 | 6,826, 12,186 | 182, 4,192 |
| 1.5% in families, `l2` | 0.844, 0.962 | 27,309, 25,330 | 3,125, 10,161 |
| The same, `dot` | 0.839, 0.864 | 7,059, 8,619 | 198, 1,827 |
| Other queries of such a table, `l2` | 0.987, 0.989 | 13,927, 24,694 | 158, 9,737 |
| 40k x 768, a mixture, `l2` | 0.989, 0.990 | 1,119, 1,195 | 38, 45 |
| 40k of WordNet, MiniLM, questions, `l2` | 0.968, 0.968 | 12,738, 12,745 | 32, 32 |
| The same, `dot` | 0.979, 0.987 | 13,128, 16,283 | 25, 60 |

**Small segments.** Those of under 1,024 rows still measured nothing. A search now scans them whole, apart from the others, and rejects a row only if it would be no hit with a tail parallel to the query's. The extension has the tail's norm, so nothing stored changes, and existing segments are repaired. A merge of them is either that small too, or measures its own error. Under `dot`, a bound now also adds 1.1 of a measured error instead of 0.8.

| Data | Recall@10 before, after | Cost before, after |
| --- | --- | --- |
| An append of 600 rows in families, `l2` | 0.826, 0.990 | 3.2, 3.2 MB read |
| `cosine` | 0.828, 0.992 | 2.0, 3.0 MB |
| `dot` | 0.877, 0.991 | 2.4, 2.1 MB |
| Merged with 3,000 other rows, `l2` | 0.954, 0.954 | 22, 22 MB |
| WordNet with an append of 600 rows, `l2` | 0.979, 0.980 | 1.5, 2.3 MB |
| 5% in families, `dot` | 0.954, 0.982 | 4,199, 9,268 refine codes |
| 0.75% in families, which the held-out rows showed, `dot` | 0.940, 0.971 | 3,756, 7,864 refine codes |
| WordNet, `dot` | 0.987, 0.989 | 60, 84 refine codes |

**Families that span appends.** Another independent test by a model gave each of three appends of 1,100 rows one member of each family. A segment measures only its own rows, so none saw an error, and recall was 0.875. The search of small segments now covers those of under 4,096 rows, which gives 0.990. At 0.5 µs a row, that costs up to 2 ms for each such segment; it was not timed again. An error that such a segment did measure still widens the bounds of the larger ones. With appends of 4,200 rows, recall is still 0.895. `test_families_that_span_appends_reach_the_target_recall` failed for 1,100 rows without the change, and is expected to fail for 4,200.

**Still open.** The codes hold nothing of a tail's direction, so families that the held-out rows of a larger segment do not show stay unknown. A second pass with the whole error gave only 0.86 for 1.5% under `dot`, and 0.90 with all partitions.

Three searches that need no measurement were built, and not kept. Each cell has the refine codes and CPU µs of a query of 40,000 rows of WordNet, which does not need them.

| Every search uses | Recall@10, 1.5% in families: `l2`, `dot` | WordNet, `l2` | WordNet, `dot` |
| --- | --- | --- | --- |
| The measured error | 0.962, 0.865 | 33, 380 | 60, 516 |
| Half of the largest slack | 0.877, 0.935 | 462, 1,260 | 1,373, 2,424 |
| The largest slack | 0.964, 0.994 | 3,648, 4,578 | 24,221, 19,580 |
| The search of small segments | 0.992, 0.996 | 528, 5,117 | 506, 5,254 |

Half of the slack misses the target. The other two reach it, but refine 9 to 60% of a table, or rescore all of it, for every query of every projected index. That is a scan, which cannot serve a large table. A fix needs codes that hold the tail's direction.

**Tests.** `test_minority_families_reach_the_target_recall`, `test_families_of_small_appends_reach_the_target_recall`; `test_rare_families_reach_the_target_recall` is expected to fail.

**Cost.** In the table, from `measure_index`, with [the fix of A42](a42-spread-topics.md). A query cannot tell whether it has a family, so the other queries of such a table take about 20 times as long. An append of at least 1,024 projected rows also samples and rescores, whose time was not measured.

**Fixed** by [format 3](../vector-format-3.md), whose codes hold the direction of the tail. Both tests that were expected to fail pass.
