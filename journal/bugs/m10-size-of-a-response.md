# M10: responses passed their limit, and the limit of the node

Found by an independent test by a model.

**Symptom.** Null vectors, or a few long rows among short ones, gave responses of over 512 MiB. A legal response of 400 MiB took a node past a `--memory-limit` of 576 MiB.

**Cause.** The size was only estimated, from the mean row of each data file, and never compared with the memory of the node.

**Fix.** Each task counts what it has encoded, chunk by chunk, and the receiving node adds the shards' parts. Above 512 MiB the query gets 413. In JSON the smaller of the decoded and the encoded size counts, so nothing is refused for the length of its digits. The query also gets 413 once its copies fit neither in the working memory nor in the cache without its unpinned content.

**Test.** `test_response_of_null_vectors_over_512_mib_is_refused`, `test_response_of_long_rows_over_512_mib_is_refused` and `test_query_of_400_mib_stays_within_the_limit`.

**Cost.** With a cache that is full of loaded shards, the default working memory allows 298 MiB in Arrow and 448 MiB in JSON.

## Concurrent responses

**Cause.** That check was of one query on an idle node. Several oversized responses could overlap: one was read, one encoded and one sent.

**Fix.** A result of 1 MiB or more reserves its copies from its first rows until its response is sent. A reservation never waits, so it cannot deadlock with a queue: it aborts the responses of stalled clients, and then fails with 429. Local queries whose tasks must run alone also merge one at a time.

**Tests.** `test_concurrent_oversized_responses_stay_within_the_limit` and `test_oversized_response_holds_its_memory_until_its_client_stalls`.

**Cost.** A large query can get 429 while a slow client reads another large response. Speed was not measured.
