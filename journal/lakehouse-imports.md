# Imports of Delta Lake and Iceberg snapshots

## Problem

A catalogue's source of truth is usually one of these tables. Their directories also hold deleted and replaced rows, so imports refused them, and a nightly load needed an export first.

## Decision

Iceberg's manifests are [no longer read by its crate](lakehouse-metadata.md), to which the section on the crates below refers.

The crates list; our own reader decodes. `delta_kernel` and `iceberg` turn a snapshot into data files, partition values and deletes, in the import's `list` task. `stagedex-lakehouse` translates both into one description. Each later task reduces its file's deletes, of any kind, to a bitmap of positions, and reads the file through a `TableView`, which renames, widens and filters before any validation.

| Option | Why not |
| --- | --- |
| The crates' own scans, which return Arrow | They lack our limits on pages and footers, the confirmation of each range, the split at row groups, and the checks of INT96 and legacy calendars. `iceberg` also has Arrow 58, and we have 60. Not built. |
| `delta_kernel_default_engine` | It fetches any presigned HTTP URL that a log names with a client of its own, outside `--import-prefixes`. Our engine is 230 lines over `TableStore`. |
| An `iceberg::io::Storage` over our store | Eleven methods, which must be serializable. Copying the metadata into the crate's memory store needs none, and leaves the crate no way to the network. |
| Resolving all deletes in `list` | One task would read every delete file, and the bitmaps would pass through the leader's log. |

## What reading the crates showed

- `iceberg` parses manifests in spawned tasks whose handles it drops. A panic there would end the list of files early, or omit deletes, without an error. So each manifest is parsed once before the scan, and the number of files is compared.
- It matches delete files to data files by their partition values as each manifest typed them. After a partition column is widened from `int` to `long`, a new delete file matches no old data file: the import returned the deleted row, until `PartitionCheck` refused that. It also refuses equality deletes of a spec with only dropped fields, which the crate does not treat as global; that case has no test.
- Its scan uses the schema of the snapshot, which lacks a rename that followed the last write. The latest snapshot is therefore mapped with the table's current schema.
- The `parquet` crate replaces a field's id with the metadata of the writer's Arrow schema, so ids are taken from the Parquet schema alone.
- An Iceberg deletion vector has the encoding of Delta Lake's, so `delta_kernel` reads both.

## Equality deletes

The deleted values go into a hash set, and the data file's compared columns are scanned against it. At 64 MiB the set is flushed, which costs one more scan. A set of the data file's values would need no second pass, but a part of narrow rows has 10 million of them.

## Cost

200,000 rows of 256 dimensions in 20 files, on `stagedex up` with 4 cores of a shared machine and the dev profile, three alternating runs:

| Source | Seconds | CPU seconds |
| --- | --- | --- |
| The Delta Lake table's files, as plain Parquet | 1.08, 1.10, 1.09 | 1.79, 1.79, 1.74 |
| Delta Lake | 1.07, 1.21, 1.12 | 1.76, 1.98, 1.80 |
| Iceberg, whose files have Zstandard instead of Snappy | 1.24, 1.50, 1.32 | 2.11, 2.25, 2.08 |
| The same with 10,000 equality deletes | 1.48, 1.79, 1.91 | 2.64, 2.58, 2.83 |

The lock file gains 102 packages, and the dev executable grows from 115 to 142 MB. Neither crate has a feature that omits its Parquet reader, and `delta_kernel` enables the default features of our `parquet`. In one build on a loaded machine, the new packages took 1,290 of the 6,090 seconds of all recompiled units. Arrow 58 and the two crates are compiled with little or no optimization for that reason. `arrow-arith`, which took 330 of those seconds, was then added to them.

## Not tested

Tables of Spark, Flink and Databricks: their writers were not available. `deltalake` 1.8 and `pyiceberg` 0.12 rewrite files instead of writing deletes, so the tests encode those themselves. `deltalake` reads the deletion vectors and `pyiceberg` the position deletes, and both must agree with the import. Equality deletes and Iceberg's deletion vectors are compared only with expected keys. So are Iceberg's default values and Delta's V2 checkpoints, which the tests also encode. Tables on `gs://` and `az://`, encryption and Iceberg's variants have no test.
