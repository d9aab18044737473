# H47: Text queries of an old version with an index of format 1 are slow

Found by an independent test by a model, as a regression of [the fix of H17](h17-unloaded-parts-of-format-1.md). Open.

**Symptom.** Release 0.2.0 indexed 800,000 rows, and the index was rebuilt after the upgrade. Queries of common words with the earlier `version` ran at 11 a second, against 892 before that fix. None failed.

**Cause.** A node loads only the latest version. For any other part of format 1, `visit_converted_parts` converts the query's lists every time. Before, the first query left the whole converted part in free memory.

**Tried.** No fix was built. A query would have to convert a whole part only if the cache can keep it, and a wrong guess brings back H17. That bug was worse, because queries of the latest version timed out, so its fix stays.

**Test.** `test_old_version_of_format_1_keeps_its_text_part_in_free_memory` is expected to fail.
