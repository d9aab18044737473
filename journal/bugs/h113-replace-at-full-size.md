# H113: a `replace` with `if_greater` could not commit at 2 billion rows

Found by an independent test by a model, on smaller tables and by arithmetic.

**Symptom.** 300 million ordered rows and 22,500 files of distant keys failed with "would scan data files over 2000000 times". Without an index, each catch-up of a staged import read all keys of an unordered source: 10.6 MB for 5 upserts at 50,000 rows, and 81.6 MB at a million.

**Causes.**

1. The first comparison was a block nested loop. A stored file counted once for each 2 million rows of the source in its key range, and every group of writes leaves a file with the whole range. An earlier fix skipped the files that were written after `since_version`, but not those of the day before.
2. The keys of all writes so far were then searched, 2^19 in a task. Six hours are 11 million keys, so each of 21 tasks would read the keys of nearly every file of both sides.
3. Only an import with an index wrote key lookups.
4. A staged import counted 20 versions as a large round, so its backoff never applied.
5. Each round logged the list of the source's files, and sent it with each task. Each also decoded the outputs of all earlier rounds three times, and carried the source's row of every key that a mixed group had replaced.

| Option for 1 and 2 | Verdict |
| --- | --- |
| Raise the limit, or compact beside the import (not built) | Unordered keys stay quadratic: 80 million pairs. |
| Hold the wide files and scan the source (not built) | 1.8 million pairs and 700 GB after one day's writes, and nothing for unordered keys. |
| Partition by key range (not built) | It needs a sample, and all appended keys fall into the last partition. |
| **Partition both sides by hash, and decide in the task that joins them** | Each file is read once. It also saves a round. |

**Fix.** The stage `key_shuffle` writes the key, the value and the address of each row by partition. The first `resolve` job has a task for each partition, which runs the same `decide_rows` as a search does. The hash omits an integer's low ten bits, because the leader holds each task's output as bitmaps, and scattered rows cost about 20 bytes each.

The shuffle also stores the list of the source's files. Later rounds name that list, and divide their keys among the fleet's threads. The leader decodes each output once. A mark of an update or a filter is kept only while its key has a row from `since_version`, which it never regains. Every `replace` writes the lookups that its rows need, and a staged one counts only rows towards a large round.

**Tests.** `full_size_comparison_reads_each_fragment_once_in_any_order_of_keys` plans 80,000 files against 145,000, and `keys_of_a_catch_up_spread_over_the_fleet` the later rounds. `python/tests/inputs/test_replace_catch_up.py` has real partitions on a small worker, lost shuffle files, and the reads of a staged import. The model tests of `test_key_model.py` are unchanged.

**Cost.** Both sides are written once and read twice, also where ordered keys needed no shuffle. With 20 million rows, the worker wrote 1,601 MB instead of 641, and read 4,283 MB instead of 4,045 with ordered keys, or 4,443 instead of 8,521 with unordered ones. At full size, that is about 100 GB beside the import's 6 TB, by extrapolation.

**Not measured.** No import has run at full size. If most stored rows are greater than the source's and the keys are not ordered integers, the leader holds over 2 bytes for each such row. An `upsert` keeps the nested loop and its documented limit.
