# Design review

One reader who had written none of the code read it crate by crate, after rereading every warning in `docs/` and every known defect in `journal/`.

| Read | Not read |
| --- | --- |
| The source of every crate, the Python client, `/ui`, the deployment files, CI and `benchmarks/fleet` | Most tests, part of `bench-queries` and of `stagedex-check`, and the scripts in `benchmarks/` that run other systems |

The crates depend on each other as `ARCHITECTURE.md` says. A clone detector found about 100 similar pairs, nearly all trait implementations and test cases.

## Defaults that were wrong

Each has a test.

| Default | Now |
| --- | --- |
| JSON Lines truncated a timestamp, date, time or decimal to its column's precision | Refused |
| Integers were rounded into a vector, by the service and by the Python client | Refused |
| The column of a Hive partition directory was dropped | Read |
| A Delta Lake, Hudi or Spark streaming directory loaded with its deleted or uncommitted rows | Refused |
| `bench-queries --url` appended to, and reindexed, an existing table `products` | It uses `stagedex_benchmark` |
| A read-only key that equalled the API key or the cluster key had that key's rights | Refused |
| The Python client failed over from `https` to `http` | Mixed URLs are refused |
| Every local user could read the disk cache | Only its owner can |
| Nodes of two releases decoded each other's positional messages | Internal paths contain the release |

## Other defects

- `1e30 > 1e25` was false in a filter, because both literals saturated.
- The processes of `demo` inherited `STAGEDEX_API_KEY`, which its client did not send.
- An invalid part of a Python upload raised `ConflictError` if its abort overtook another part.
- Concurrent calls of `to_list` could leave Python's garbage collector disabled.
- A check against a damaged text part also refused a term that a tokenizer repeats at one position.

## Structure

The API tests were split by subject. The WebSocket clients of workers and query nodes, the writer's `append` and `upsert`, and three checks of a file's range each became one. Unused functions, fields, parameters and dependencies were removed.

## Left

| What | Why |
| --- | --- |
| A JSON number is parsed as `f64`, so a longer decimal that rounds to at most 15 digits, or an integer beyond 64 bits, is rounded unnoticed | Exact parsing is a feature of `serde_json` that slows every number. Strings are exact. |
| An Arrow stream that is cut exactly between two messages is accepted | The format makes its end marker optional |
| A commit notices only the part directly after `part_count` | Parts are numbered without gaps |
| An unnamed pandas index is dropped | It has no column name |
| Deleted rows stay in their fragments | There is no compaction |
| Recall is calibrated on the table's rows, so other queries can get less | A build knows no queries |
| A listener without a certificate is plain HTTP, also beyond loopback | The interface requires it; keys are mandatory there |
| A write that races the creation of a table can see its dropped predecessor for 1 s | It is within the bound of staleness |
| A repeated build request is planned before its idempotency key is looked up, so after a restore it can get 400 | The first build's status stays readable |
| An import is recognised by its empty index name, and the worker recognises shared files by their names | The first is part of format 1 |
| The worker and the query crate each map an index kind to its type; four places allocate an aligned buffer | They share no crate, and the buffers differ in initialization |
| The leader lists a rebuild's accepted files twice a second under the scheduler's lock | The benchmark of a million tasks has no files, so it does not measure this |
| A worker that has no certificate and no `--tls-ca` serves `--shuffle-listen` in plain HTTP, even in a cluster with TLS | It is the rule of every listener |
| The end-to-end and fault tests have separate cluster fixtures | Their data and timers differ |
