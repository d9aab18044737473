# M25: loads took far more memory than their results

Found by an independent test by a model.

**Symptom.** One get of a table of 64 million rows of two integers took a query node to 1,421 to 1,801 MiB of 1,280 MiB. 0.3.0 does the same.

**Cause.** Computing a file's `KeyOrder` held its key column and 32 bytes or more for each row. Loads are admitted by the size of their result, which is tiny for sorted keys, so up to 64 ran at once. The estimate also assumes that consecutive integers are sorted. If they are shuffled, the result is 96 times as large, and the plan learned that only after the load.

**Fix.**

- Sorted keys are streamed, and others are sorted within the arrays of the result. Strings with equal codes are ordered in further passes, each of which holds an eighth of the column, or at least 8 bytes a key.
- The scans of key orders and of row buckets fetch a quarter of their result's size at once, from 1 to 16 MiB, instead of 16 MiB.
- A load of over 88,000 consecutive integers first checks their order. If they are shuffled, the loader plans again with the true size. It also does so whenever other loads have exceeded their estimates by 16 MiB.

The case above peaks at 481 to 512 MiB in a debug build. Five files of a million URL keys peak at 224 MiB instead of 525 MiB, in one run each. A shared budget was rejected, since holding it across reads caused [H55](h55-one-lock-for-long-keys.md). Writes compute no `KeyOrder`.

**Tests.** `test_integer_keys_of_a_narrow_table_load_within_the_limit`: both cases were killed above 576 MiB, and now peak at about 200 MiB. The unit tests of `key_order.rs` compare the order with a stable sort. No test fails without the smaller scans of row buckets, or without the rule of 16 MiB.

**Cost.** Unsorted keys take an indirect sort. Strings with long common prefixes are read in about ten passes, from the store if the cache has no room for them. Scans take more round trips. An independent test by a model timed 143 MiB of keys of 1,000 bytes, each twice in its file, with a cache of 64 MiB and a store latency of 50 ms. A node was ready after 19.3 s instead of 1.8 s, and read 1,071 MiB instead of 195 MiB. An append took 11.5 s instead of 2.5 s. That cost was kept, because larger passes take the memory that killed nodes. Other keys were not timed.

**Open.** A node also builds a text segment for each data file that a text index does not cover. Each build may take 256 MiB, and seven run at once by default. Seven files of 24 MB of text under `ngram5` passed 1,280 MiB; four of 108 MB with the default tokenizer peaked at 991 of 1,024 MiB. Builds with tasks of 64 MiB were tried, and the node was still killed at 1,286 MiB. The likely reason is that an n-gram segment is far larger than its estimate, which is the size of the text. `test_text_that_no_index_covers_loads_within_the_limit` is expected to fail.

**The rest is fixed** by [the memory pool](../memory-pool.md), which replaced the estimates and budgets above. The tests that were expected to fail pass.
