# H47: Text queries of an old version with an index of format 1 are slow

Found by an independent test by a model, as a regression of [the fix of H17](h17-unloaded-parts-of-format-1.md).

**Symptom.** Release 0.2.0 indexed 800,000 rows, and the index was rebuilt after the upgrade. Queries of common words with the earlier `version` ran at 11 a second, against 892 before that fix. None failed.

**Cause.** A node loads only the latest version. For any other part of format 1, `visit_converted_parts` converts the query's lists every time. Before, the first query left the whole converted part in free memory.

**Fix.** A query converts and caches whole parts again, but only if the cache has three times the size of all its unconverted parts free, and it starts no further part after 8 MiB. A marker in the cache lets one query try each part, so no other waits for it, or repeats it after a timeout.

With 800,000 rows and a cache of 512 MiB, the median of 60 word and phrase queries fell from 320 to 11 ms, with equal rows and scores (one run of a debug build on a busy machine). In the case of H17, none of 400 queries fails.

**Test.** `test_old_version_of_format_1_keeps_its_text_part_in_free_memory`.

**Cost.** The query that converts a part reads all of it from the store, which can take longer than its timeout. With less free memory, queries are as slow as before (261 ms with a cache of 64 MiB), which is what is left of H17.
