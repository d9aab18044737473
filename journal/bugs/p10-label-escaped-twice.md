# P10: query nodes escaped the `table` label twice

Found by an independent test by a model.

**Symptom.** A table with a backslash in its name had one label on the leader, and another on query nodes.

**Cause.** The tier escaped the values of labels, which the encoder also does.

**Fix.** Only the encoder escapes them.

**Test.** `test_query_metrics_escape_the_table_label_once`.

**Cost.** None.
