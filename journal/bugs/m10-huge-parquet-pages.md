# M10: a Parquet page could exceed the memory of a query node

Found by an independent test by a model.

**Symptom.** A body of 25 MB with one page of 600 MiB took a node past its limit of 576 MiB.

**Cause.** Pages were limited relative to their stored size, whatever the node's memory. Footers and compressed Arrow messages were too.

**Fix.** A decoder asks the process before it allocates (`process_memory.rs`). Up to half of the budget of writes is always granted. More is granted only if it fits beside the resident size and what other decoders are about to allocate. Otherwise the request gets 429, or 413 if it would not fit an idle node.

A fixed share of the limit would have refused DuckDB's pages of 115 MiB on small nodes that have room for them.

**Test.** `test_append_of_a_huge_page_stays_within_the_limit`: on a node of 576 MiB, a page of 200 MiB is stored, and one of 600 MiB is refused.

**Cost.** One read of `/proc/self/statm` for each page of such a decoder. The memory is not reserved, so queries that start later can still take the node past its limit.
