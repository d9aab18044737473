# H142: A node that starts beside damaged records stays alone for up to 90 s

Found by seed 8000679 of the tier's simulation, the only failure in 1,500. It was not tried with real processes.

**Symptom.** 45 s after the last fault, one node still read the store for 63 tasks. No query failed, and every answer was right.

**Cause.** The node started while the records of all other nodes were damaged, and its own was lost 2 s later. Nodes write their records every 60 s, and list them every 30 s.

**Open.** A node could list every 2 s while it knows no other node but has seen an unreadable record. That was not built.

**Test.** `known_issue_node_that_starts_beside_damaged_records_joins_within_30_seconds` is expected to fail.
