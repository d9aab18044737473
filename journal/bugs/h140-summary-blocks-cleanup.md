# H140: on a nearly full store, a summary that could not be stored stopped cleanup

Found by an independent test by a model. It was a regression of the [summaries of references](../reference-summaries.md), and in no release.

**Symptom.** With the file store at its reserve, the pass over a table of 1,030 versions and ten indexes failed after 62 s. The 230 MiB of an aborted append stayed.

**Cause.** The summary had 287 kB, which the reserve does not admit. Its failed write ended the pass before the expiry and the sweep, although a summary is only a cache.

**Fix.** The pass retries that write for 2 s, and then continues with the summary in memory, as a dry run does. Admitting summaries to the reserve was rejected: those of a long history would use it up, and other stores have none.

**Test.** `pass_deletes_garbage_while_the_store_refuses_its_summaries` (table).

**Cost.** The next pass reads the 1,024 versions of such a span again.
