# Fourteen contradictions between the documents

Found by an independent review by a model. Each was tried on real processes of 0.4.0, except where the verdict names the code or a test.

## The wording was wrong

| No. | Statements | What the product does | Change |
| --: | --- | --- | --- |
| 1 | Vectors have at most 4,096 dimensions, or 65,536 | A column takes 65,536 and is searched by a scan. An index takes 4,096 and refuses 4,097. | The README names the index. |
| 2 | The table of 250 million rows was verified, or was not | No record shows a run of `verify`. | The README already says so. |
| 3 | A write waits up to 3 s for the query nodes, or up to 10 minutes | With the only query node paused, an append of 2 MiB took 11.2 s, against 0.3 s. The 3 s were the limit of 0.2.0. The changelog of 0.3.0 replaced it, so that queries stay off the store (guarantee 5); both cannot hold for a slow node. | api.md links to the rule of 0.3.0. |
| 4 | Writers are not slowed, or a busy tier commits later | By the code, a busy tier loads more slowly, and a saturated one [delays writes for a merge](h4-no-backpressure.md). | The README has the remaining limit, H4. |
| 6 | An append may omit an added column, or only pandas' index | Parquet without an added column is stored. Without an original column it gets 400. | input.md has both exceptions. |
| 7 | A rebuild keeps shards that fit, or chooses them anew | By the code, "fit" is even sizes and a count near the one that the tier asks for. After `shard_count` 4 on a tiny table, a further index kept 4 shards, and a rebuild chose 1. | api.md defines "fit". Both pages say that `shard_count` holds for one build. |
| 11 | Only coordinators and workers fail `/readyz`, or query nodes too | A restarted query node answered 503, and then 200. | api.md lists it. |
| 12 | Results have their stored types, or float16 vectors return as float32 | A column has the type `vector`, which always returns float32; float16 is a form of storage, and converts exactly. A `Float16` column returns float16. | python.md says so. |
| 13 | An index of 64 dimensions takes 97 bytes a row, or 94 | 96.9 at 100,000 rows, and 94.9 at a million. The 94 is of the fleet's tables. | vector-index.md has the range. |
| 14 | A Hive column is `Text`, or `string` | The API shows `string`, and refuses `Text` in a schema. Three error messages still print `Text`. | input.md says `string`. |

## The stronger statement is false

These statements stay in the documents as promises, and are open bugs.

| No. | Promise | What the product does | Why it is open |
| --: | --- | --- | --- |
| 5 | With `auto_index`, a build commits with every row indexed (the changelog of 0.3.0) | By `catch_up_schedule.rs`, it delays writers for 8 s and for 16 s, and then leaves the remainder to `auto_index`. Queries scan those rows. | If the last round is always slower, either the writers or the build would starve; see `neither_writers_nor_the_build_starve_if_the_last_round_is_always_slow`. nightly-rebuild.md has the limit. |
| 8 | `--memory-limit` bounds the whole query node (configuration.md) | Concurrent oversized responses exceed it: `test_concurrent_oversized_responses_stay_within_the_limit` is expected to fail. | [M10](m10-size-of-a-response.md) |
| 9 | A node without a shard is only slower (query-tier.md) | A filtered vector query without `candidate_count` could have other hits. That is fixed: `filtered_result_of_a_large_shard_does_not_depend_on_the_cache`. | [A8](a8-pages-depend-on-the-cache.md) |
| 10 | `bounded` queries do not wait for a slow store (api.md) | With the store paused, the first query after a pause of its node for 10 s waited 4.8 s, and the second 2.3 s. Without that pause, neither waited. | guarantees.md states this wait. Until its read of the head is overdue, the node cannot tell a slow store from a healthy one, so an answer at once would break the staleness limit. See [A11](a11-staleness-beyond-its-limit.md). |
