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

`delta_kernel` has no hook for its allocations, so `ReplayMemory` estimates them from each batch before the crate receives it: 200 bytes and the strings for each added or removed file of a commit, three such entries for a sidecar or a listed file, and the parsed size of the largest schema and of `_last_checkpoint`. A path that is added and later removed counts twice. Checksum files are left out of the listing, which costs a second read of the commits, as in a table without them. The worker charges each object of the log's listing as it arrives, and grows its reservation by a quarter at a time.

| Log, with a worker of 256 MiB | Peak before | Peak after |
| --- | --- | --- |
| 300,000 removed files | 131 MiB, committed | 133 MiB, committed |
| 1,500,000 removed files | Killed at the limit | 134 MiB, failed with the memory needed |
| 34,000 objects in the listing | 75 MiB, committed | 68 MiB, committed |

Each is one run, of a release build before and a debug build after. A replay of our own could keep hashes instead of paths. It was not built, because it would repeat the crate's rules for deletion vectors and compacted logs.

## Fuzzing

The targets `iceberg` and `delta` each replace one metadata file of a small valid table. The seeds include each Avro codec and a sidecar. In 10 minutes, with debug assertions and inputs of up to 8 KiB, they ran 2,076,000 and 136,000 inputs without an abort, a timeout or a panic in this project's code, in at most 108 MiB. Only `stagedex-lakehouse`, `stagedex-rows` and `delta_kernel` were instrumented, at optimization level 1. A listing turns the panics of other crates into errors, so the fuzzer does not report those. An earlier run, with fewer seeds and without reports of panics, also found nothing. No table of Spark was read with the new decoder.
