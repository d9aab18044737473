# TLS and keys

This entry was written from the code and its tests, after the fact. The alternatives were not built.

## The problem

Clients and nodes share one port, and the routes between nodes can commit to any table. A laptop must
work without set-up, and a fleet must not be open by accident.

## Decisions

| Decision | Reason | Cost |
| --- | --- | --- |
| Three bearer keys: read-only, full and cluster | Prometheus, `/ui` and search front ends need no right to write, and workers need no API key. | No rights by table, and a key changes only with a restart |
| A listener outside loopback refuses to start without the full and cluster keys | A warning would leave it open. | |
| Without a cluster key, the routes between nodes take the API key | They would otherwise be a way around it. | |
| Without keys, a foreign `Host` or `Origin` is refused | A web page can reach loopback. | A keyless node works behind no other host name |
| The level that a route needs follows from its pattern and method, in one function | A new route that is not a `GET` needs the full key by default. | `query` is a listed exception |
| A token is compared with all three keys, each in constant time | The time does not show which key is close. | It shows a key's length |
| `Secret` has no `Display`, a blank `Debug` and a parser of its own | clap's error for an invalid value prints the value. | |
| Server certificates only, with the key as the client's identity | Spot workers need no certificate, unless they have `--shuffle-listen`. | No mutual TLS |
| A process that has `--tls-ca`, or a node with a certificate, refuses `http://` | Nodes learn URLs from the store, so one node that advertised plain HTTP would receive the cluster key in clear. | TLS cannot be turned on one node at a time |
| Clients follow no redirect and use no proxy | A key reaches only the host that it was meant for. | |

`crates/stagedex/tests/integration/tls.rs` runs a cluster over TLS and checks the refusals. The cost of TLS in
throughput has not been measured, and certificates are not reloaded.
