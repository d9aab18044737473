# H51: one 404 made a table appear missing

**Symptom.** A proxy replaced the 200 of one read of a head with 404, and a query reported that its table did not exist.

**Cause.** Only conditional reads confirmed a 404. Seven other callers had their own loop for a listing or a timestamp, so the rule was easy to miss.

**Fix.** `confirmation.rs` of `stagedex-storage` has the rule for a missing object, a listing and a timestamp. Heads, metadata objects and node records use it.

Confirming only over plain HTTP was rejected: a proxy that ends TLS can damage a response too, and there would be two paths to test.

**Test.** `test_damaged_status_fails_no_first_query[404]`.

**Cost.** A request for a table that never existed takes two reads.

**Left.** The [409 or 412](h51-status-that-a-request-cannot-get.md) of a write that is replaced at once.
