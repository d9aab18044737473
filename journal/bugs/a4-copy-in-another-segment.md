# A4: A copy was returned without the equal row with a smaller key

Found by an independent test by a model.

**Symptom.** Under `dot` at a limit of 300, in 2% of the queries after an append of copies.

**Cause.** The appended segment was searched with thresholds of its own, and probed partitions that the first did not.

**Fix.** A shard finally scans, in each segment of the model, the lists that it skipped in the partitions of the hits.

**Left.** The search is still approximate: it can miss a copy in another shard, in a skipped sublist, or by its scan code.

**Test.** `copy_in_an_appended_segment_does_not_displace_its_original`.

**Cost.** Only for shards with several calibrations, or several segments under `dot`; not measured.
