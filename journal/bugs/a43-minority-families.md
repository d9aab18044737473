# A43: Recall is 0.82 to 0.93 near families that are appended, or a minority

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** 40,000 rows of 768 dimensions have the families of [A35](a35-small-dense-families.md), but only in 5% of the rows, or only in 8,000 appended rows. Queries near the families have a recall@10 of 0.82 to 0.93.

**Cause.** A build stores the error from aligned tails only if over 2% of its held-out rows show it, and a small append has no held-out rows. The second pass needs a row of the family to pass the first.

**Fix.** None yet.

**Tests.** `test_minority_families_reach_the_target_recall`.
