# A9: an index restore counted rows twice in BM25

Found by an independent test by a model.

**Symptom.** Delete all rows of a data file (version S), restore the table, purge, and restore the indexes of S: a score was 0.408 instead of 0.698.

**Cause.** The restore looked for compacted fragments only among those that S lists. A segment of S still covered the emptied fragment, whose rows the table restore revived and the purge moved.

**Fix.** After a table restore, every fragment that the restored segments cover is a candidate.

**Test.** `test_index_restore_counts_each_row_once`.

**Cost.** Such a restore builds the segment again, also if the fragment stayed deleted and no current text index covers it. A rebuild repairs an affected index.
