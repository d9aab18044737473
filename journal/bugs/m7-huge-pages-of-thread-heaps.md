# M7: huge pages of thread heaps filled a small node

Found by an independent test by a model.

**Symptom.** With its load threads bounded, a node with a limit of 576 MiB still exceeded it under small commits to 64 indexed tables.

**Cause.** Each of about 110 threads has its own allocator pages, and a touch of one makes a whole huge page resident. No budget covers that. These are single runs of that workload with a debug build, without the test's watchdog:

| Allocator setting | Peak after 64 tables were indexed, MiB | Peak after 30 s of commits, MiB |
| --- | --: | --: |
| Default | 440 | 609 |
| Freed ranges of under 2 MiB are returned too | 417 | 580 |
| No huge pages | 171 | 350; 396 after 4 minutes, reached after 80 s |

**Fix.** A query node with under 1 GiB of working memory disables huge pages. Fewer load threads were not tried, since they would slow loading from a slow store.

**Test.** `test_small_commits_to_many_tables_stay_within_the_limit`.

**Cost.** Such a node also caches its index files in small pages; not timed. A larger node keeps huge pages. This workload takes about half of its working memory, and the 250 MiB of huge pages are still in no budget.
