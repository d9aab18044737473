# M10: A query near a dense append copied the keys of all its rows

Found by a further independent test by a model. [The larger pool](a2-dense-and-drifted-rows.md) made it worse than in 0.3.0.

**Symptom.** With 200,000 appended rows in one tight cluster, keys of 500 bytes and 32 clients, a node reached 1.4 times its `--memory-limit`.

**Cause.** The ranking read the key of each of up to 262,144 rows of the pool, and admission charges only for `limit`.

**Fix.** A scan adds the keys of its nearest 2,048 rows and four more for each hit. The original vectors rank the others at once, which keeps only `limit` keys.

**Left.** The pool itself is still outside admission: tens of bytes a row, for up to twice 262,144 rows in each running query. No test shows a node above its limit for that: 64 clients near 250,000 dense rows took a node with 32 threads to 371 of 576 MiB.

**Test.** `check_dense_append_memory` in `limits.rs`: one query peaks at 5 MB instead of 64 MB. `query_near_a_large_dense_append_stays_within_its_memory` is expected to fail: near 70,000 dense rows, a task allocates 19 MB and admission charges 3.3 MB. Near 230,000, the figures are 32 and 5.9 MB. A query far from the append takes under 0.5 MB.

**Cost.** A scan with that many undecided rows reads their original vectors even if another segment has nearer rows. Not measured.

**The rest is fixed** by [format 3](../vector-format-3.md), each of whose stages passes its rows on when it holds a few thousand. `query_near_a_large_dense_append_stays_within_its_memory` passes.
