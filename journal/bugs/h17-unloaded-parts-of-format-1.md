# H17: After an upgrade from 0.2.0, text queries timed out

Listed as a known issue of 0.3.0, and reproduced by an independent test by a model.

**Symptom.** Three query nodes of 0.2.0 served an index of 83 MiB with caches of 55 MiB. After the upgrade, text queries timed out.

**Cause.** A part of format 1 could be searched only after its conversion. Each query read and converted every part that was not loaded, twice.

**Fix.** A query probes the part's stored hash table, reads the lists of its terms, and converts only those, with the rows that they contain. The statistics come from the footer. The search for hits uses what the counts have read, up to 32 MiB, which took a query of one word from 9 reads of a part to 5. Filter codes are by document of the whole part, so such a search does not use them.

In the first case, none of 400 queries now fails, at a median of 10 ms in a debug build, against 4 ms for the release build of 0.2.0. Twenty-four word and phrase queries, with and without a filter, gave the same rows and scores as on a node that had loaded everything.

**Tests.** `search_of_an_unloaded_part_reads_only_its_ranges`, and `converted_parts_give_the_results_of_a_new_build` for the results. 

**Left.** The store is read in blocks of 64 KiB, so the ranges of a query cover most of a small part. For one of 247 kB a query reads 626 kB, against 495 kB before the fix. `test_text_queries_read_only_ranges_of_an_uncached_index_of_format_1` is expected to fail. So is `test_text_query_reads_an_unloaded_part_of_format_1_in_one_pass`: two steps of a query that need the same block each read it.

**Cost.** Parts are read one after another, in about four round trips each. One with a match also has all its keys read. A query no longer leaves a converted part in free memory.
