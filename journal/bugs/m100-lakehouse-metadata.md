# M100: small Delta Lake or Iceberg metadata aborted workers, or took gigabytes

Found by an independent test by a model.

**Symptom.** A recursive Avro schema of 142 bytes, or a checkpoint with a deep schema, overflowed the stack of each worker in turn. Arrays of nulls, deflate blocks, deletion vectors and a dictionary of long partition values took a worker to over twice its limit, and the leader to 3 GiB. So did valid tables with many statistics or a wide added struct. A relative: a deep value in a JSON commit overflowed the stack while its error was printed.

**Cause.** The libraries decoded whole files with the files' own schemas, after a reservation that guessed from the compressed size. Reservations did not add up, and a listing was limited only by its number of files.

**Fix.** Each decoder bounds depth first, and reserves memory by what it is about to hold; see [the design](../lakehouse-metadata.md). A listing has at most 128 MiB. A deletion vector stays compressed and must have its declared cardinality, and a deleted position is below 2^32. A batch is split by the size of the columns that its file lacks. Positions beyond a file's end no longer make it count as empty, which had left its rows out of a new table.

**Tests.** `python/tests/inputs/test_table_metadata.py`, `test_position_beyond_the_rows_of_any_file_is_refused`, and the fuzz targets `delta` and `iceberg`.

**Cost.** A checkpoint is read in ranges, like a data file, and must have its listed size.

**Delta Lake's replay.** The first fix left out what `delta_kernel` retains. Five inputs still took a worker past 256 MiB: the paths of the commits since the last checkpoint, a checkpoint's list of sidecars, and 4 MB of JSON in a schema, in `_last_checkpoint` or in a checksum file. The first four are now charged before the crate receives them, and checksum files are not read. Each has a test in `test_table_metadata.py`.

**The listing** was reserved in advance, for keys of ordinary length. With 130,000 keys of 1 KB, a worker of 256 MiB exceeded its limit. Each object is now charged by its real size as it arrives, also in the listings that confirm the first, and in a repeated attempt. A long log is no longer listed again for each doubling of a limit. The test is `test_listing_of_a_long_log_stays_within_the_memory_limit`. The listing of plain Parquet files had no reservation at all, and is charged in the same way; `test_listing_of_long_keys_of_parquet_files_fails_its_import` exceeded the limit before.
