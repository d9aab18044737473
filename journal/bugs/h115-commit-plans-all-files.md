# H115: Each commit cost a query node time for all of its files

Found by an independent test by a model.

**Symptom.** A one-row append took 124 ms of a query node's CPU at 3,000 data files. At 6,000, the p99 of a key query rose from 6 to 91 ms under appends.

**Cause.** The node listed and placed all resources of the shard again.

**Fix.** Views share groups of resources, and a plan omits the settled ones. [The design](../incremental-load-plan.md) has the measurements, and what still grows with the files.

**Tests.** In the tier: `plan_of_an_append_places_few_of_the_shards_resources`, `incremental_plans_stay_within_the_margin_of_full_plans`.
