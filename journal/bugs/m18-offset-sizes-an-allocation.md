# M18: a damaged row address sizes an allocation

Found by the fuzz target `vector`.

**How it showed.** Loading a segment of 300 rows asked for 11.8 GB. It needs a partition file with wrong addresses and a valid checksum, so only a faulty writer could cause it.

**Cause.** `RowPositions` has one entry for each offset up to the largest of each fragment, and trusted the offsets.

**Fix.** A segment gets no positions if it would need over 2^26 entries and over 1,024 for each row. That is no error, because an intact segment can be as sparse, if nearly all vectors are null.

**Test.** `damaged_offset_does_not_size_the_row_positions`.

**Cost.** In so sparse a segment, a query with a rare filter ranks the matching rows by the table's vectors.
