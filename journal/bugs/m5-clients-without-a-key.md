# M5: clients without a key exhausted memory

Found by an independent test by a model.

**How it showed.** 3,000 connections that each sent 400 KB of a request head took a query node to 1,593 MiB, past its limit of 1 GiB. An unsigned form upload of 1 GiB took the file store to 1,072 MiB before it got 403.

**Cause.** Nothing counted connections, and each could fill hyper's default buffer. `s3s` collects the file of a form before it checks the signature.

**Fix.** Each listener, the file store's too, holds at most 512 connections that have not yet sent a request with a valid key (`anonymous.rs`). A new one closes the oldest, but not before that is 0.5 s old. A head may have 64 KiB. The file store answers a form upload with 501 without reading it; it was never among its documented operations.

A plain limit on all connections was rejected: clients without a key could fill it, and a leader needs one for each worker.

**Tests.** In `tests/integration/api/connection_limits.rs`: `oldest_connection_without_a_key_is_closed_for_a_new_one`, `oversized_request_head_is_refused`, `file_store_refuses_a_form_upload_before_its_body`.

**Cost.** A node reads a socket in steps of at most 64 KiB instead of 408 KiB; the effect on uploads was not measured. During a flood of connections without a key, a listener accepts about 1,000 a second.

## Bursts of valid clients were reset

A further independent test by a model sent 3,000 queries from one event loop, which connects first and writes later. Over half were reset, because connections that had sent nothing counted among the 512.

A connection now counts there only from its first byte. Until it is read it has no buffer, and a separate limit of 10,000 applies. With TLS, the 0.5 s are 3 s. A connection whose key is read just after its eviction stays open.

The test is `test_connections_that_send_their_first_request_late_are_served`. The test of eviction now gets a response on its first connection, so that this one is certainly the oldest.

It costs one `peek` for each connection, not measured. A flood without a key can delay a new connection by 10 s, or by a minute with TLS, and the kernel buffers what unread connections have sent.

## TLS connections that waited after their handshake were reset

A TLS connection counted among the 512 from its first byte to its key, so a client that opened 600 and used them 4 s later lost some. It now leaves them after its handshake, and waits among at most 4,096 until its request begins. It holds only its session then. The test is `test_tls_connections_that_send_their_first_request_late_are_served`.

In a burst of over 512, the handshake itself still has only 3 s. A bound on memory needs some such limit.

## Silent connections used all file descriptors

Another independent test by a model stopped a node with a hard limit of 4,096 descriptors by silent connections, as it did 0.3.0.

Lowering the 10,000 to a share of that limit would reset the bursts above although descriptors are free. Instead, the number of the accepted descriptor shows how many are in use, because the kernel assigns the lowest free one. A connection in the last quarter of the limit goes to separate pools, of a 32nd of the limit each. The test is `test_silent_connections_leave_file_descriptors_for_a_request`.

It costs one `getrlimit` for each connection, and one more `peek` with TLS; not measured.
