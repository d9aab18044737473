# H114: while a build was open, every merge read all small commits again

Found by an independent test by a model.

**Symptom.** The workers made 71 requests for each one-row append after 80 commits, and 523 after 550. Without an open rebuild they made 6.

**Cause.** Segments below 16,384 rows merge whenever four exist, which is cheap only because `auto_index` also compacts their fragments. It may not while a build is open, so that segment gained a fragment with every commit, and each merge read them all.

**Fix.** The segments that their rows select are selected again by their cost, which counts 1,024 rows for each fragment (`select_shard_merge`). From 16 fragments on, a merge must therefore double a segment, as it must any larger one. The count of unmerged segments, which delays writers, uses the same rule. Compaction still goes by rows, so it replaces these fragments once the build has ended.

That left 272 requests for each append, because every round of the staged build also replaced all of its lowest tier. A round of over 32 small fragments is now replaced only by one of half its cost.

Selecting by the cost alone failed: 17 one-row commits then merged a segment of 17,000 rows. Compacting beside a build was not tried: the build's own segments cover those fragments, and would have to be built again.

**Tests.** `round_of_a_staged_build_does_not_read_all_earlier_appends_again`, and `merges_beside_a_staged_build_read_each_fragment_a_few_times`: 240 appends had caused 9,961 reads of fragments, and may now cause 2,400. The original script counts 27 and 54 requests for each append.

**Cost.** During a long build, a shard of tiny commits has one more segment for each doubling of their number.
