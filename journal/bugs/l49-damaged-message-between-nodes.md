# L49: a message that was damaged between two nodes was taken as sent

Found by an independent test by a model.

**How it showed.** One changed bit on the link to the leader committed the name of a file that did not exist. The append was acknowledged, cleanup deleted its real file, and queries failed.

**Cause.** Stored objects had checksums, but messages had only that of TCP, unless the nodes used TLS.

**Fix.** Every request, response and WebSocket frame between nodes ends in an XXH3 of its bytes. A mismatch is a retryable error, or closes the socket.

**Tests.** `python/tests/query_tier/test_damaged_messages.py`: a commit, a task and the answer to a forwarded query.

**Cost.** 8 bytes and two hashes for each message, and at most one more copy of it. It is part of protocol `v3`.

**Limit.** A client's request and its response are protected only by TLS.
