# H10: a request hung if its connection to the leader stalled

Found by an independent test by a model.

**How it showed.** Behind a proxy that kept its open connections but forwarded nothing, a build, `verify` or cleanup request never ended. New connections worked.

**Cause.** Only row writes had a timeout for each attempt. The others can run for long, so they waited as long as the leader answered a probe, on another connection.

**Fix.** While it works on a request, the leader sends one byte every 2 s. A node repeats a request after 12 s of silence. A plain timeout was rejected, because it would cancel a long `verify`.

**Test.** `test_build_request_is_answered_after_its_connection_to_the_leader_stalls`.

**Cost.** A request to a leader that is paused for over 12 s is sent again. It is part of protocol `v3`.
