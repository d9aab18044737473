# Boosts

**Problem.** A storefront ranks by popularity and age as well as by text. Reranking the first hits in the client misses every row that a boost would lift from further down.

A factor is from 1 to a known maximum, so the search stays exact if its bounds are compared with the threshold divided by that maximum. With a maximum of 2, nearly every match of one word passes such a bound.

| Decision | Alternative, rejected by arithmetic and not built |
| --- | --- |
| Each candidate's bound is scaled by its own factor, from loaded values, before it is scored | An exact score costs a lookup in each list, a test of the filter and an entry in a hash set, for every match. |
| The bytes that sum bounds saturate at the threshold itself | At the divided threshold, nearly all candidates would saturate, and their factors could exclude none. |
| Exact factors are computed in batches that double | Values that are not loaded would cost one read of the store for each few hundred rows. |
| A hit carries its factor, and the proof of [estimated statistics](text-search-speed.md) assumes the maximum for omitted rows | A first round trip for exact statistics |
| With a vector, each shard returns the factors of its own candidates | A second round trip for those of the merged rows |

Factors in document order, with a maximum for each block, would skip whole blocks. They need an index for each boosted column, and were not built.
