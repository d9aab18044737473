# H10: a node never left a former leader's address that answered 401

Found by an independent test by a model.

**How it showed.** After a change of leader, a process with another `--cluster-key` took the old address. Every write through a query node that had used the old leader then failed with 503 `internal`.

**Cause.** A 401 or 403 from a node was taken for a fault of the configuration, and was not retryable. Only a retryable error makes a node read the lease again, or ask the next query node.

**Fix.** For requests to the leader, to peers and for forwarded queries, such a refusal is `unavailable`, with the same message. A worker reads the lease before every connection anyway. It still logs the refusal as an error, and does not report the leader as unreachable.

**Test.** `write_finds_the_leader_although_the_former_leader_address_answers_401` in `tests/integration/api/other_clusters.rs`.

**Cost.** A write through a node whose key really is wrong fails after the 30 to 60 s of an election, not at once.

A further independent test by a model found the same with a web server that answers 200. A response that cannot be decoded is now `unavailable` too. The test is `test_write_finds_the_leader_although_the_former_leader_address_answers_200`.
