# N11: the start-up probe could miss one coordinator's proxy

Recorded in the [journal of the store client](../store-client.md#sharing-the-start-up-probe), and reproduced in the simulation.

**Symptom.** Eight coordinators started together on 20 endpoints. For one of them, one endpoint applied two writes with the same condition, as a proxy without a lock does. That coordinator started.

**Cause.** It accepted another coordinator's race on that endpoint, and itself sent only two sequential writes, which such a proxy refuses correctly.

**Fix.** A coordinator that accepts another's probe runs one small race of its own on that endpoint, for both conditions. It has 48 writers divided by the number of endpoints, at least 3 and at most 16. These races replace the two sequential writes, and the full probe of one random endpoint.

**Rejected.** A full race before the first conditional write to each endpoint would delay every failover, and a leader that failed it would already hold the lease.

**Test.** `coordinator_refuses_an_endpoint_whose_conditions_are_not_atomic_for_it_alone` (simulation).

**Cost.** With 16 or more endpoints, 6 writes, 4 reads, a listing and a deletion for each endpoint and coordinator, instead of 2 writes. A start of 100 coordinators was not timed again.

**Limits.** A race is a sample, and one of 3 writers misses a short window more often than the full probe. No probe of one process can find a proxy that locks its own requests and then forwards them without their condition.
