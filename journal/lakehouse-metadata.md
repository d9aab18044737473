# Reading the metadata of Delta Lake and Iceberg within limits

## Problem

[The first design](lakehouse-imports.md) let two crates decode a table's metadata. Neither has limits: 142 bytes overflowed the stack, and a valid table of 20,000 files took 660 MiB. `iceberg` also matched partition fields by name, which lost values, and refused eight kinds of valid table.

## Iceberg

| Option | Why not |
| --- | --- |
| Validate each Avro file, then give it to the crate | The validator is an Avro decoder without its output. Names and the cache of all manifests would remain. |
| Rewrite each manifest into a form that the crate reads correctly | It needs that decoder, an encoder, and a copy of every manifest. |
| `apache-avro` on blocks that we decompress | An array of nulls still takes 50 bytes an item, and its parser refuses names such as `région`. |
| Decode Avro and plan the scan ourselves | Chosen. The crate still parses schemas and name mappings. |

None of the others was built. A type may refer only to a `fixed`, so a schema is a tree no larger than its text. Values borrow their block, and arrays are decoded on demand, so statistics take no memory. A block may yield 16 values a byte, which bounds the time. Delete manifests are indexed first; data manifests then stream past that index. Partition values are widened before they are compared, so the deletes of a widened partition, which were refused, now apply.

## Delta Lake

`delta_kernel` still replays the log, from batches that we decode. A checkpoint goes through the reader of data files, with its limits on footers and pages. Its strings are first read as views and measured, because 1,024 rows may share one long dictionary entry. A commit is scanned for its depth, and decoded in chunks of about 1 MiB.

## Memory

A task's reservation was the largest single request. What lasts now has a `HeldMemory`, and every request is added to their sum: the listing, the index of deletes, the files that are open, and a data file's deleted positions.

## Fuzzing

The targets `iceberg` and `delta` each replace one metadata file of a small valid table. In 10 minutes, at optimization level 1 with debug assertions and inputs of up to 8 KiB, they ran 676,000 and 162,000 inputs without an abort, a timeout or an exhausted memory limit. A listing turns a panic into an error, so the fuzzer does not report those. Compressed Avro blocks and sidecars have no seed. No table of Spark was read with the new decoder.
