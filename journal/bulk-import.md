# Importing Parquet on the workers

## The problem

`stagedex append DIR` sends every byte through one client and the nodes that it knows, at about
0.5 GB/s on loopback. By extrapolation, 2 billion rows of 768 dimensions (6 TB) take over three hours
that way, on a client that must not die, while the fleet is idle.

## What runs the tasks

| Option | Verdict |
| --- | --- |
| The client drives an append in parts, and names an object instead of sending it | No protocol change, but the client is the scheduler: no leases, no backups, and the import ends with it. Not built. |
| A driver and a log of its own | A second copy of fencing, acceptance and the sweep's rule, without their simulation. Not built. |
| A fourth `IndexKind` | Every match in the query crate gains an unreachable arm. Not built. |
| A build with the operation `Import` (chosen) | The scheduler, the log's entries and the sweep's rule are unchanged. |

The table crate learns one operation: it has no writer to time out, it is listed with the builds, and
it commits `Change::Append`. The driver differs in what it plans, which files it checks before the
seal, and what it commits. A job needs an index definition, so an import's has an empty name, which
no request can give an index; that is the price of leaving the log's format alone.

A task graph is static, but the number of tasks depends on the listing and the footers. Rounds, which
exist for catch-up, solve that: each is planned from the logged outputs of the earlier ones. So the
leader never touches the source, and a successor continues from the same listing. For 60 objects the
three short rounds took 0.07 s together.

The simulation's workloads contain no import. The shared code is covered there, and the three
differences by tests on real processes: a killed worker, a killed leader, a sweep during the import,
a lost fragment, an abort.

## A source that changes

`If-Match` on every read keeps one object from mixing versions. It does not notice an object that
changes after its last read, so a data set that is rewritten during the first listing could be loaded
half old and half new. A final listing closes that. New objects are ignored, since a prefix that
keeps receiving files could otherwise never be imported. Version ids would let an import succeed
despite a change, but only in a versioned bucket.

At first a failing task was tried four times, even for a bad row. Now `InvalidInput` and `Conflict`,
which describe the input, fail the build at once; a worker reports its own configuration errors as
`Internal`, so that others still try. A source that stays unreachable fails the import, unlike the cluster's own
store, for which a build waits.

## Memory

| Option | Verdict |
| --- | --- |
| Download the object, or a part's row groups | Unbounded: one row group can be gigabytes. Not built. |
| Spool it to a temporary file | Workers have no disk budget, and `TMPDIR` may be memory. Not built. |
| One request for each page and its header | Two round trips for each MiB. Not built. |
| A cache of 32 MiB of blocks, sized so that each column has one (chosen) | A row group of over 300 MB peaked at 159 MiB under a limit of 256 MiB. |

I assumed that pages are about 1 MiB. DuckDB's are not: its file of 125,000 vectors of 768 dimensions
took a worker to 464 MiB, against 174 MiB for half as many from polars. A task therefore raises its
reservation by the pages that its decoder holds. The first version counted only their stored size,
which misses pages that compress well. With 16 pages of 96 MB, each stored in 3 MB, a worker limited
to 1 GiB peaked at 815 MiB in 3.9 s before that change, and at 514 MiB in 6.9 s after it, since fewer
tasks run at once (one run each, on a loaded machine).

That version counted a page after its decompression, and a task that needed more than the worker had
ran alone and exceeded the limit.

| Option for pages that do not fit | Verdict |
| --- | --- |
| Split a page while it is decompressed | Needs our own decoders of levels and of Snappy, which has no streaming form. Not built. |
| Map it from a temporary file | `TMPDIR` may be memory. Not built. |
| Count exactly, shrink the rest, and refuse what still does not fit (chosen) | Below |

The sizes now come from the page's header before anything is allocated, and a page counts until its
last reference is dropped. That showed three copies at the peak: the previous page, which the
`parquet` crate holds until it has the next, and that one's stored and decompressed forms. Beyond the
worker's capacity, the task restarts alone, with 16 MiB fragments and without the worker's caches.
Two DuckDB files of 125,000 x 768 peak at 438 MiB under a limit of 512 MiB, and are refused at 384 and
256 MiB, with peaks of 320 and 77 MiB. A first attempt kept the caches' allowance and refused them at
512 MiB too.

`DELTA_BYTE_ARRAY` was charged as 16 copies of its page, on the assumption of batches of 16 rows. One
row of a list can hold every value of the page, so 100 KB could decode to gigabytes. The prefix lengths
are now summed before decoding, which also removed the 16-row batches. Reading that decoder showed that
it allocates as many lengths as the page declares, so the count is checked too.

Not counted: a batch has as many rows as take 4 MiB on average, so very uneven lists can decode to more.

Blocks of at most 4 MiB are fetched on demand, while another task takes the thread. There is no
read-ahead; whether the two or three tasks of a thread hide a cloud store's latency is not measured.

## Measurements

Dev profile, a 32-core machine at a load average of 18 to 47, the file store on tmpfs, eight encoding
threads either way. Runs alternate. Both tables pass `verify`, have the same number of fragments, and
return the same first 3,000 rows.

| Input | Way | Seconds | CPU-seconds of the encoding role | Of the store |
| --- | --- | --- | --- | --- |
| 60 files, 2.06 GB, 64 dimensions | Local | 2.98, 4.72, 3.98 | 14.7, 15.2, 19.8 | 3.2, 3.2, 4.8 |
| | Import | 2.74, 2.68, 2.96 | 18.5, 11.2, 11.7 | 5.7, 9.6, 13.1 |
| 10 files, 2.10 GB, 768 dimensions | Local | 4.77, 3.03, 4.03 | 16.5, 9.8, 12.5 | 2.5, 2.4, 2.4 |
| | Import | 3.46, 2.61, 2.96 | 15.4, 8.9, 7.8 | 4.8, 4.8, 4.5 |

On one machine the gain is small and within the noise; the point is that the work is spread over the
fleet, which was not measured. The store does more, since it also serves the source. On MinIO, one
worker of four threads imported 3,000 objects of one row each in 6.8 s.

## What the work uncovered

pyarrow could not write to the file store: its S3 client sends `aws-chunked` bodies without
`Content-Length`, and got 411. Reading `object_store` and the providers' documents for
`docs/object-stores.md` found four more wrong assumptions:

| Assumption | Fact | Now |
| --- | --- | --- |
| An error without a status is a broken connection | S3's redirect for a wrong region has none either, so a node waited without end | Not retried |
| Only `NoSuchBucket` is a 404 that is not a missing object | Azure says `ContainerNotFound` | Reported |
| One PUT takes 5 GiB | Azure takes 5,000 MiB | That limit everywhere |
| Only heads are rewritten often | So are the clock object and keep-alives, and GCS allows one write a second | After a 429 the existing timestamp is used |
