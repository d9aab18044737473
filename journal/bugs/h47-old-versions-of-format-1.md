# H47: Text queries of an old version with an index of format 1 are slow

Found by an independent test by a model, as a regression of [the fix of H17](h17-unloaded-parts-of-format-1.md). Open.

**Symptom.** Release 0.2.0 indexed 800,000 rows, and the index was rebuilt after the upgrade. Queries of common words with the earlier `version` ran at 11 a second, against 892 before that fix. None failed.

**Cause.** A node loads only the latest version. For any other part of format 1, `visit_converted_parts` converts the query's lists every time. Before, the first query left the whole converted part in free memory.

**Tried.** A query converted and cached whole parts if the cache had three times their size free, and a marker in the cache let only one query try each part. With 800,000 rows, the median of 60 queries fell from 320 to 11 ms (one run of a debug build).

An independent test by a model then found that the converting queries time out. With a `timeout_ms` of 300, the first 8 of 16 queries of a rare word got 503, where none had taken over 43 ms. With parts of 88 MiB, the slowest took 13.1 s instead of 0.5 s. A query that timed out also left its marker, so its part stayed unconverted. Timeouts are worse than slow queries, so the change was undone, and the fix of H17 stays. Converting in the background was not tried.

**Test.** `test_old_version_of_format_1_keeps_its_text_part_in_free_memory` is expected to fail.
