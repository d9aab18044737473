# H52: a steady reader of a large response is disconnected as stalled

Found by an independent test by a model. Release 0.3.0 has it too.

**How it showed.** A client that read 121 MiB at up to 1 MiB a second lost its connection when another needed the room. The documented limit is 64 KiB a second.

**Cause.** Progress is recorded when the socket takes a chunk. Linux reports a full socket as writable only after a third of its buffer, of up to 4 MiB, has drained.

**Fix.** On Linux, accepted sockets queue at most 128 KiB of unsent data (`TCP_NOTSENT_LOWAT`). A client's own receive buffer can still hide its reads, and no server can see those.

**Test.** `test_socket_queues_too_little_to_hide_the_progress_of_a_slow_reader` saw 4.1 MB queued without the fix.

**Cost.** A large response takes more writes. Not measured.
