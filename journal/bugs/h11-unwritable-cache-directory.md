# H11: what could not be written to `--cache-dir` was never loaded

Found by an independent test by a model.

**Symptom.** After the directory was removed, an 11 MiB table stayed partly missing beside 512 MiB of free memory, and its queries failed in a store outage.

**Cause.** A failed load was repeated with the same placement.

**Fix.** After a failure on disk, the next plan prefers memory for that resource, if it fits.

**Test.** `test_node_without_its_cache_directory_serves_from_memory`.

**Cost.** Such a resource stays in memory until it is replaced.
