# M103: 23 KB of CSV block a node's writes

Found by an independent test by a model.

**Symptom.** A compressed body with 1,024 names of 4 KiB and 200,000 records kept a node busy for minutes, also after a disconnect. Small writes of other tables waited.

| Cause | Fix |
| --- | --- |
| Each record is rewritten as JSON with all names, which no limit counted. | A record counts its header toward the limit on decoded bytes, beyond 32 bytes a name. Counting all of it would refuse large sparse files with ordinary names. |
| A write was small by its compressed size, and took a slot of the small writes. | Up to 8 MiB of compressed text or CSV are first measured as plain JSON Lines, in a pass that stops at 8 MiB. A larger one is a bulk load, and joins no group. |
| Decoding never learned that its request had ended. | An `Input` has the cancellation of its request, checked for each line of text and each batch of Parquet or Arrow. |

**Tests.** `test_long_names_count_toward_the_decoded_size`, and `csv_counts_as_its_json_lines_and_stops_at_its_cancellation`.

**Measured.** Four bodies of 20 KB with 1,024 names of 30 bytes stay below the limit, and were sent for 6 s. A one-row append to another table had no response in 20 s before, and took 0.02 s after. In 4 s after the disconnects the node used 5.3 s of CPU before, and 0.06 s after.

**Cost.** A small body of CSV or compressed JSON Lines is split into lines once more. These are milliseconds of the node's CPU for one append, in three alternating runs of debug builds on a busy machine:

| Rows of CSV | Before | After |
| --: | --- | --- |
| 10 | 9.2, 10.2, 7.6 | 12.3, 9.8, 10.0 |
| 20,000 | 86, 96, 78 | 81, 77, 76 |
| 1,000,000 | 5,275, 4,515, 4,975 | 4,805, 4,575, 4,115 |
