# Limits on requests

The reasons below were written from the code, after the fact. The alternatives were not built.

## The problem

A node must refuse what it cannot hold before it holds it. Each limit therefore has to be decided from
something smaller than the thing that it limits.

| Limit | Decided from | Reason |
| --- | --- | --- |
| Size of a body | `Content-Length`, then a running count | A refused body is read and discarded for up to 10 s. Closing a socket with unread data resets it, and the client would lose the 413. |
| 8,192 concurrent requests | The head: a body counts once for each 64 KiB | A plain count would admit 8 GiB of 1 MiB bodies. This admits 512 MiB, and small queries keep the full count. |
| 64 concurrent uploads | The route | Uploads last long, so with one shared limit they would crowd out queries. Each holds about 8 MiB before it goes to a file. |
| Decoded size of a Parquet page or an Arrow message | Its header | The output buffer has the declared size, so a page that lies fails. |
| Filter | Its length and its count of tokens, before parsing | A long chain of `OR` makes a tree as deep as nesting does. |

A request over the count gets 429 at once instead of waiting, so that its client can try another node.
Probes, metrics and the routes between nodes are exempt: a node under load must not look dead.

## Measurement

`python/tests/limits/test_limits.py` sends one node a declared 5 GiB body, a line of 17 MiB, Parquet and Arrow
that decompress to 300 MiB, filters nested 200,000 deep, oversized texts and a 65th upload. All were
refused, and the node peaked at 113 and 119 MiB (dev profile, two runs). The test's cap is 192 MiB.

The limit of 8,192 has only a unit test. The limits bound each request, not their sum: sixteen inputs
that are just within the decoded size can be decoded at once.
