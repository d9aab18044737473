# Calibration for the users' queries

**Problem.** Routing has no error bound, and calibration saw only held-out rows. If rows come in families, their neighbors share a partition, while a query lies between families. On 300,000 such rows of 32 dimensions, recall@10 was 0.937, and nothing reported it.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The sample | A reservoir on each node, with counts; the lowest ranks of a hash plus the age | Ranks. They merge exactly across nodes, decay without epochs, and count a frequent query once. |
| Collecting it | Every node sends its vectors, 53 MB for 134 nodes at 768 dimensions; ranks first | Ranks first: two round trips and 0.5 MB |
| Passing it to tasks | In the plan; as an intermediate file | A file, because a plan is logged and is sent with every lease. One task reads it, and ignores any error. |
| The measurement | Real searches of the new files; a fixed fraction, as for held-out rows; that with the probing rule | The last. Real searches would read every shard cold after the last task. A fixed fraction ignores that hard queries widen themselves. Neither was built. |

The survey has only 16 neighbors of a query, so the simulated rule is coarser than the real one: it continues while the last doubling found a hit.

## Measurements

Families of 20 rows, and 128 queries drawn like the families' centers. One build each, with the probing rule as it was before the last tuning of the search. The scored queries are the sampled ones.

| Rows, metric | Without the sample | Widening | With it | Reported |
| --- | --: | --: | --: | --: |
| 300,000 x 32, `l2` | 0.937 | 3.1 | 0.962 | 0.957 |
| 300,000 x 64, `l2` | 0.946 | 3.5 | 0.975 | 0.955 |
| The same, `dot` | 0.959 | 1.5 | 0.964 | 0.952 |
| 300,000 x 128 with a decaying spectrum, `l2` | 0.965 | 1.3 | 0.971 | 0.957 |
| 150,000 x 384 with one, `l2` | 0.988 | 1 | 0.988 | 0.976 |

In all 14 cases the reported figure was 0.002 to 0.021 below the real one. Queries drawn like the rows caused no widening under any metric.

**Limits.** A rebuild without a sample [inherits the previous widening](bugs/n4-rebuild-forgets-sampled-queries.md). Filters and limits of the sampled queries are ignored. Nothing above 300,000 rows was scored.
