# L88: a repair dropped the last commit of a swap

Found by seed 6 of a new simulation that loses the head about every two minutes. The earlier one loses it every fifteen, and had passed 2,640 seeds.

**Symptom.** A repair reported that it needed no choice, and the table then lacked an acknowledged append.

**Cause.** The last swap had two commits. The next swap, which failed because the head was lost, had written an archive chunk. A chunk has all versions but the latest, so it proved the first commit. The repair then took that swap for decided, and ignored its other manifest.

**Fix.** A swap is atomic, so a proven manifest proves its descendants of the same swap. A damaged object of the last decided swap now needs `--manifest`, since it may be one of them.

**Test.** table: `archive_chunk_of_a_failed_swap_hides_no_commit_of_the_previous_one`.

**Cost.** None was measured.
