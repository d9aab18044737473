# M21: the keys of a result were not reserved

Found by an independent test by a model.

**Symptom.** One query for 100,000 string keys of 4,000 bytes took a node to 943 MiB with a `--memory-limit` of 576 MiB. 0.3.0 does the same.

**Cause.** A result's reservation counted only its columns, and admission took 256 bytes for any hit.

**Fix.** Two copies of the string keys are reserved before a response is encoded. A query that ranks nothing also reserves them while it scans. Admission uses the mean size of a key. The mean refuses nothing, since a query with a high `limit` may match few rows.

**Test.** `test_list_of_long_keys_stays_within_the_limit`.

**Cost.** Such a query gets 413, or 429 beside other large responses. Speed was not measured.

## Still open

Text and vector searches collect their candidates' keys inside the index crates, which have no access to the reservation. The receiving node also holds the candidates of all shards before it merges them. These keys are counted only afterwards, so hundreds of MiB of them can pass the limit. No fix was tried. `test_search_of_long_keys_stays_within_the_limit`, `test_vector_search_of_long_keys_stays_within_the_limit` and `test_list_of_long_keys_of_several_shards_stays_within_the_limit` are expected to fail.

A reservation may take all memory but the 128 MiB of the process, which is not always enough. A response of 191 MiB of keys peaked at 558 and 617 MiB of 576 MiB in two runs of a debug build, and a JSON response of 400 MiB at 1,291 MiB of 1,280 MiB. Freed buffers that the allocator retains are the suspected cause. Reserving more would refuse responses that usually fit. `test_response_that_barely_fits_stays_within_the_limit` and `test_json_response_that_barely_fits_stays_within_the_limit` are expected to fail in some runs.

**The rest is fixed** by [the memory pool](../memory-pool.md), which replaced the estimates and budgets above. The tests that were expected to fail pass.
