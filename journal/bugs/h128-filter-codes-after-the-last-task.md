# H128: a commit waits for filter codes, which are computed late and repeatedly

**Found by** the [full-size run](../fleet-full-size.md). While the rebuild waited for the tier, the median node received about 100 MB/s for a minute, twice. We first
took that for the files of the racing build.

**How it showed.** That build announces nothing while an earlier one runs, and the median node's `announced` gauge stayed below 320 MB in those minutes. It was 274 MB at 325 s, and fell in steps
of 45 or 91 MB until 380 s. It was 274 MB again at 420 s, and fell until 496 s. A shard has 22.7 million rows, so 45 MB are the filter codes of one column for the text index, and 91 MB
those for the vector index with its copies. The causes below are inferred from these figures and the code; the fleet was gone.

| Cause | Fix |
| --- | --- |
| A partial announcement listed no codes. Those of the text index, which was complete at 100 s, started after the last task. | It lists those of each finished segment. |
| Each round that indexes appended rows makes the announcement partial again. That cancelled the codes, and unloaded complete ones after 10 s, or at once without room. | The same |
| The codes of each column opened every text part. A part without room in memory came whole from the disk or the store: 2.7 GB a column. | They read the footer and the section of rows, about 3 of 119 bytes a row. |
| The search for a number's bucket was one chain of mispredicted or dependent steps. | Eight searches without branches are interleaved. |

**Measurements.** One node rebuilt 6.25 million rows on four cores of a busy machine, alternately, without link-time optimization. All of its files were in memory, so the third fix is not in this table.

| From the build's last own task to the commit, s | No writes | An append every 0.4 s |
| --- | --- | --- |
| Before | 1.23, 0.96, 1.24 | 1.82, 1.69, 1.55 |
| Interleaved searches | 1.17, 1.32, 0.96 | 1.41, 1.83, 1.68 |
| And codes of finished segments | 1.04, 0.67, 0.60 | 0.77, 0.71, 0.72 |

The last row's program also has the fix of H115. The interleaving does not show there. By itself, it takes 11 instead of 48 ns for a random number, and 11 instead of 12 for ascending ones. We discarded one run of 10 s, whose leader was of an
earlier commit, with another encoding of a compaction's announcement.

**Tests.** `partial_view_lists_the_filter_codes_of_finished_segments` and `addresses_of_a_part_that_is_not_loaded_need_only_a_small_read`.

**What remains.** The vector index is finished by the build's last task, so its codes still follow that: about 70 ns a row for two columns, on up to 8 threads each. Its row numbers are spread over its
files, so a file without room in memory is still read once for each column. Text values get no interleaved search.
