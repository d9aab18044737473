# A110: An old vector index reports the recall of its appended rows

Found by an independent test by a model.

**Symptom.** After an append of 5,000 rows to an index of 0.4.0 with 100,000 rows, `measured_recall` and its metric showed about 0.98 instead of null.

**Cause.** The index reported its largest measured segment, however few of the rows that had.

**Fix.** `SegmentMetadata::summarize_calibrations` gives the lowest recall of the measured segments. It gives none if they have under half of the rows, or if a segment of format 1 or 2 has rows.

**Test.** `index_reports_no_more_recall_than_its_segments_measured`.

**Cost.** None.
