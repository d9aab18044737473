# The store client: retries, outcomes and checksums

## Who retries

`object_store` repeats a conditional PUT after a 5xx, so a write that was applied can come back as
412, and the caller cannot tell a first attempt from a repeat. It also sleeps on Tokio's clock,
which a simulation cannot control. Its retries are therefore off, and `Store` retries with time
from `Environment`. Listings keep a second client with retries on: a listing is a stream with no
resume point, so one throttled page would restart it.

Its 30 s timeout for a whole request is off too, since it cuts off large transfers and is far too
long for a lease. Records get 3 s and files 10 s, doubling up to four times that. A download's
timeout limits each stall. An upload reports no progress, so it gets a further second for each
2 MiB: a silently cut 256 MiB upload takes 138 s to notice, and backup attempts of the task must
cover that. An attempt is charged at most its timeout against the 60 s of retries, so a process
that was paused for 15 minutes does not give up on waking.

## Deciding an outcome

| Option | Why not |
| --- | --- |
| Report every failure as unknown | Each lost race and each 503 would need the caller's recovery path. |
| Read back and compare the value | Two writers of an equal value would both believe that they won. |
| Read back a random write id | Proves "ours", but another id may have replaced ours. |
| Write id plus a hash of the condition (chosen) | A record written under our own condition proves that ours lost. |

What remains unknown is a write with an unanswered attempt whose record has moved on since, or whose
retries ran out. The write id also keeps content-based ETags from repeating. A failed condition
that still holds on read-back is S3's 409, and is retried. In 100 simulated seeds with 20% of
requests faulty, all three outcomes occur and each agrees with what the store applied.

## Credentials

From the source of `object_store` 0.14.3; only the S3 client has been run against a server.

| Builder | Without credentials it calls | Accepted without `--instance-credentials` |
| --- | --- | --- |
| S3 | The ECS or EKS address if their variables are set, else the instance address | Static keys, web identity |
| GCS | The metadata server, unless gcloud's default credentials file exists | Service account, credentials file |
| Azure | The managed-identity address | Key, token, SAS, client secret, workload identity, CLI, emulator |

None fails in `build()`, so the check is ours. Its tests build clients and send nothing.

## A 403 after the start

A 403 was permanent, so that a node with a wrong policy exits. On a mock, 3 s of 403 therefore failed a
build after 0.9 s, and a query node refused every cached query, while the same 3 s of 503 cost nothing.
A process whose start-up checks passed had its permissions, so a later 403 means that something changed,
and may change back. Each role calls `confirm_access` after those checks, and a 403 is then an outage.
Setting that in `Store::open` would be too early: a worker that may read but not write must still exit.
The cost is that a build under a policy that stays wrong stalls instead of failing. Deletions are exempt,
since an outage ends a batch deletion at its first failure, and no query or build waits for them.

`object_store` keeps a token until it is about to expire, even one of the wrong identity. It also refreshes
inside a request and under a lock, so our attempt timeout of 3 s cancelled slow refreshes.

| Option | Assessment |
| --- | --- |
| Replace the clients after refusals | Drops up to 128 connections every few seconds while one key is denied, and leaves the refresh in the request. |
| Our own providers | About ten token protocols that we cannot test. |
| Wrap the provider of a client that is built only for that (chosen) | A new client yields a new provider, the connections stay, and all endpoints share one token. |

The wrapper cannot see a token's expiry. The crate returns a cached token only with over 4 minutes left (5 outside GCP),
so the wrapper uses the last result for that long, and asks again in the background. A token that was
issued with less may expire earlier, which the store then refuses as before.

Each connection also made its own DNS lookup: by arithmetic, 51,200 at the start of a build on 400 workers. Lookups are now
shared for 5 s. A resolver crate would know each record's time to live, but would bypass the system's
name service configuration. Nothing here was measured against a provider.

## No multipart uploads

The product never starts a multipart upload, so it cannot orphan one, and cleanup needs no
`ListMultipartUploads`, which `object_store` lacks. The cost is a limit of 5,000 MiB an object (Azure's), refused
before any request, and one connection for each upload; tasks are much smaller and run in parallel.

## Checksums

One hash for a whole file cannot verify a range. Hashes between the blocks would break Parquet and
force a copy of every read. So there is one table, placed where Parquet readers ignore it. With
64 KiB blocks it is 0.012% of the file, and a point read fetches at most two blocks; other block
sizes were not measured. A read that touches the table's offset, as whole files and Parquet footers
do, gets the table in the same request. Any other fetches it concurrently, once. A mismatch is
fetched a second time before the file is declared damaged, because that verdict reruns tasks.

On a loaded machine the client spends 0.6-1.05 CPU-seconds a GB on a PUT and 0.85-1.1 on a GET, with
glibc's allocator. Hashing is about 0.13 of that in a profile. It runs after the download, on cold
memory; hashing each chunk as it arrives is untried.

These checksums detect damage only when a file is read, and nothing reads a large index file before
its commit unless a query node prefetches it. Payloads are unsigned, so a proxy that changed one byte
of a PUT produced a stored, acknowledged and damaged file. Reading every file back would double a
build's last transfer, and SHA-256 triples the cost of a PUT. Each PUT to S3 now has a CRC-64/NVME,
which the file store and MinIO were seen to verify; the client repeats a refused one. On both sides
together it was 0.11% of the samples in a profile of `stagedex bench --rows 1000000`, in the dev
profile on a processor with AVX-512.

## Hedged reads on query nodes

After a power loss of the stores, cold queries that began up to 7 s later timed out in the
[independent check](fault-testing.md). A read that is in flight gets no reset, so it waits for its timeout
of 10 s, and later queries wait for the same cache entry. We inferred this from the timing; it was not traced.

A shorter timeout would abandon long transfers from a saturated store again and again. Instead, a
read that has received nothing for 1 s gets a copy beside it, and the first to end wins. Workers do not
hedge: their stores are saturated by design, and the scheduler runs backup attempts.

Query nodes saturate stores too, when many load at once. Every read then stalls, and each opened a connection
a second, which [collapsed a store](fleet-eighth.md#the-second-attempt). A process now has at most two copies in flight.
After a power loss, copies end within a round trip, so the others follow quickly. On a fleet the limit kept the store within its descriptors, but
[its reads still timed out](fleet-eighth.md#the-third-attempt).

Reads now wait in [a window for each endpoint](slow-endpoint.md), which also changed when a copy starts and ends.

## Sharing the start-up probe

A probe costs an endpoint 96 writes, about 90 read-backs and 48 connections. Every coordinator probed every endpoint, so 106 of them [took a minute](fleet-eighth.md#the-scripts) to start on 54 stores.

| Option | Assessment |
| --- | --- |
| Later coordinators probe a sample (`6e979b2a`) | They act on endpoints that nobody has tested since a server was replaced. |
| A permanent mark on each endpoint that has passed | The same: the mark outlives the server, and a copy of the data has it too. |
| Probe only before leading | It adds the probe to every failover. |
| Accept another coordinator's race if it began after one's own start (chosen) | The evidence is as recent as before. A coordinator that starts alone saves nothing, but then no endpoint has more than one probe to serve. |

Another coordinator's race does not test this one's network path. So each adds [a small race of its own](bugs/n11-probe-misses-a-proxy.md) on that endpoint, which also checks its permissions. A single endpoint is probed as before.

Before those races, in one run each, 100 coordinators started on 54 stores, which shared two cores, while the coordinators shared three. Before, none had started after 99 s and 588,000 requests. Now all had after 13.5 s and 146,000, in the dev profile. A single coordinator takes 1.5 s either way.
