# A5: Recall@100 was 0.91 if each shard held one topic

Found by an independent test by a model.

**Symptom.** With 16 topics in 16 shards of 16 fragments each.

**Cause.** A shard judged its share of the hits only by their fragments, and searched for a sixteenth of them.

**Fix.** Each shard reports the share that it assumed. If the merge finds five standard deviations more hits in it, the search is repeated, and that shard searches for all. This also covers a filter that selects one shard.

**Test.** `shard_with_all_hits_in_many_fragments_keeps_recall`.

**Cost.** A second round to all shards for such queries; not timed. The messages between nodes change.
