# M7: short loads started a thread each

Found by an independent test by a model.

**Symptom.** Loading 20,000 tiny data files took a node with a limit of 640 MiB to 1,400 threads and up to 2 GiB.

**Cause.** A load that ends starts the next before its own thread is idle, so Tokio starts another thread, up to the pool's limit of 4,096. Each has a heap in huge pages.

**Fix.** The pool has as many threads as loads can run at once, 88. The pool of slow queries is bounded in the same way.

**Test.** `test_queries_of_many_small_data_files_stay_within_the_limit`.

The growth under small commits had [a further cause](m7-huge-pages-of-thread-heaps.md).

**Cost.** Not measured.
