# M103: queries run on after their timeout

Found by an independent test by a model.

**Symptom.** 16 long boost filters ran for 70 s after a timeout of 300 ms, and a phrase over one long row for 23 s.

**Cause.** A check needed the search's context, so code without one had none: tokenizers, the matching of phrases, the merges of the entry node, and the segments that a node builds for unindexed rows. Boosts checked once for each data file.

**Fix.** A job's cancellation is on its thread, like its memory account, and [one check](../memory-pool.md#checks) covers both. Tokenizers pass errors on, and normalize a text in windows of 64 KiB, which gives the same tokens. Both scripts now find the node idle at the response.

A merge consumes its input, so only the end of its query cancels it, and not the CPU budget of a cheap job.

**Tests.** `test_near_limits.py` disconnects each request twice, and counts the CPU time that follows. `no_character_that_starts_a_window_joins_an_earlier_one` covers all of Unicode, and `windows_have_the_normalization_of_the_whole_text` random texts.

**Left.** One sort, or the JSON encoding of one value, is not interrupted.
