# The asyncio client

## Problem

A search service in Python usually runs on asyncio, and the client could only block. A second client must not copy the retry loop, failover, idempotency keys, read-your-writes or the upload's transaction: each has had bugs, which a copy would need fixed twice.

## Options

Only the chosen one was built, so the others have no numbers.

| Option | Verdict |
| --- | --- |
| The synchronous client in `asyncio.to_thread` | A thread cannot be cancelled: a cancelled `add` would go on to commit, and retry for a minute. |
| An event loop behind the synchronous client | It needs a thread of its own inside a notebook's loop, and does not survive `fork`. Each call would switch threads twice. |
| Generating the synchronous source from the asynchronous one | A second copy in the repository, and a build step. |
| httpx or aiohttp | A dependency, and only the transport. [urllib3 had doubled the CPU time of a query](python-client.md#http-library). |
| **Coroutines that await only a `Runtime`** | Chosen. The blocking runtime never suspends, so one `send(None)` runs a call to its end. |

`wrap_method` derives each synchronous method from its coroutine. `ParamSpec` keeps the signature for type checkers, so parameters and docstrings also exist once.

## Decisions within it

- **One HTTP reader.** `http.client` can only block, so asyncio needed a reader anyway. Both clients now use it, and the fault tests cover it twice. It is also cheaper than `http.client`, which parses headers with the `email` package.
- **`loop.sock_*` and `ssl.MemoryBIO`, not streams.** A transport discards unread data when a write fails, which is how a node refuses a large upload early. It also belongs to one loop. `add_reader` with an `SSLSocket` would be shorter, but Windows' default loop lacks it. Only Linux and the standard loop were tested.
- **The limit on requests spans their retries.** With a limit for each URL, every queued request would already have chosen a paused node, and would wait for its own timeout.
- **Conversions have their own threads.** A conversion asks for the table's schema, and that request may need `getaddrinfo` in the loop's default executor. Sharing that executor could deadlock.
- **A cancelled upload aborts in the background.** Awaiting the abort would delay the cancellation by up to 2 s for each URL. `close` waits for it.

## Measurements

`python/benchmarks/compare_clients.py`, with the previous client added as a third. A release build and the client shared two cores of a machine whose load average was 110, so elapsed times are noisy. Five alternating runs; the ranges of the client's CPU time in ms a call:

| Call | Previous | Synchronous | asyncio |
| --- | --- | --- | --- |
| Query of one row | 0.51 to 0.56 | 0.36 to 0.44 | 0.45 to 0.54 |
| The same, 64 at a time | 0.65 to 0.73 | 0.42 to 0.52 | 0.35 to 0.47 |
| Query of 100,000 rows | 7.8 to 12.0 | 8.1 to 9.3 | 11.6 to 14.3 |
| Append of 10 dicts | 1.39 to 1.58 | 1.05 to 1.21 | 1.68 to 2.30 |
| Append of 100,000 rows | 10.2 to 21.0 | 9.6 to 17.2 | 13.9 to 21.4 |

The median elapsed time of one query was 1.18, 0.92 and 1.02 ms. The bound of either client is the interpreter lock: at 0.4 ms a query, one process sends about 2,500 a second. A small asynchronous append pays for three switches to a conversion thread.

**What failed.** The first reader appended each 64 KiB to a `bytearray`. The query of 100,000 rows then took 10.7 to 24.2 ms of CPU, against 8.6 to 10.1 for the previous client. Receiving directly into an uninitialized Arrow buffer removed that copy.

## Tests

`test_failures.py`, `test_tls.py` and `test_http.py` run with each client. `test_asyncio.py` cancels a write at each of its requests, and checks that its key completes it once. Two tests that replace `_upload.post_rows` now do so with a coroutine; their assertions are unchanged.
