# N10: idle connections took all descriptors of the file store

Listed by a model from the journal of 0.5.0, where one build had recovered from it.

**Symptom.** With a limit of 256 descriptors and 4 workers, a build of 1,500 fragments stalled, and the cluster answered that the store does not respond. With a higher limit, it took 7 s and left 300 connections open.

**Cause.** Each process keeps up to 128 idle connections for 9 minutes, and the store limited only those without a key. Once they held all descriptors, it could open no file, so every request failed and none freed one. A limit of 4,096 takes 32 processes.

**Fix.** A connection with a descriptor in the last quarter of the limit closes after one response. The same build now commits in 8 s, with 9 requests that lacked a descriptor and were repeated.

**Test.** `test_idle_connections_leave_the_store_descriptors_for_its_files`.

**Cost.** While three quarters of the descriptors are in use, each request without an open connection needs a new one.

## The exit without a log line (no bug)

A paused store had exited just as its test's shell ended. The kernel sends SIGHUP to a process group that becomes orphaned while it has a stopped member. We repeated that: the paused store ended with SIGHUP and logged nothing, and one that was not paused kept running.
