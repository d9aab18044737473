# Loading only committed files

**Problem.** A directory's files are not always its table. 0.4.0 knew three log directories, and skipped every other hidden name. Directories written by pyiceberg 0.12 and Spark 4.3 showed the result:

| Source | Committed rows | 0.4.0 loaded |
| --- | --: | --: |
| Iceberg's `data/`, after a delete | 9,722 | 19,722 |
| A Spark job with committer algorithm 2, killed after two of four tasks | 0 | 50 |
| The same job, appending to an earlier one's output | 100 | 150 |

**Design.** `stagedex-rows/src/commits` has one table of markers, and reaches files through `FileTree`, which the command line and the import each implement.

| Question | Options | Choice |
| --- | --- | --- |
| `_temporary` | Refuse it only without `_SUCCESS`; compare the time of `_SUCCESS` with the files'; always refuse | Always. The first rule was the plan, but the third directory above has `_SUCCESS`. A copy loses times. The cost is that a leftover of a successful job must be deleted. |
| A job's marker in a parent | Any parent; only across partitions | Across partitions. Otherwise one stale `/data/_temporary` would block everything below `/data`. |
| Iceberg | A directory `metadata`; `*.metadata.json`; Iceberg's own file names; the footer's `iceberg.schema` | File names. The first two match ordinary directories, and a footer survives a deliberate export. |
| Databricks | Refuse; apply its markers | Apply them, since successful exports have them too. |
| Searching a parent on a store | List it with a delimiter; probe each marker's prefix | Probes of one page, since a parent may have millions of children. `start-after` finds names with a job id. |

The first version read each probe once. It depends on names, not only on existence, so one damaged response could have hidden a marker; probes are now confirmed like other listings.

**Cost.** Databricks directories of one row each, with two markers: 2 took 0.04 to 0.07 s; 2,000 took 3.8 to 6.0 s locally and 1.9 to 2.2 s as an import. These are whole appends in the dev profile, on three cores of a loaded machine.

**Not verified against the writer.** The layouts of Databricks, Hive, Hudi and the magic committer are built by the tests, from descriptions of those protocols. A Databricks marker that does not parse is refused.
