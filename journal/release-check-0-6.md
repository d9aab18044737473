# The checks of 0.6.0

Models that wrote none of the code made the loads and checkers below. Everything ran on one shared 32-core machine, so no time here is a benchmark; [the costs](bugs/costs.md) has those. Programs were release builds without LTO. Unless a section names another commit, they were of `d179f098`, after which only tests and documents changed.

## Histories

Coordinators, query nodes and workers were killed, paused and cut off under load, and the outputs of tasks were damaged. A checker replayed the clients' record against a model of the rows and of each promise. It reported all 25 corruptions that were put into the records.

| Commit | Faults | Damaged outputs | Checked queries | Violations |
| --- | --: | --: | --: | --- |
| `1b8c4f26` | 388 | 1,581 | 26,676 | One stale query of a staged build, A120. A separate case found L130. |
| `d179f098` | 168 | 760 | 13,349 | None, also in 870 scripted checks of imports, damage and failover |

On `1b8c4f26`, one leader took 109,623 writes and 48,603 repeats in 67 minutes. The first idempotency key expired after 63.1 minutes, and each repeat after an expiry applied exactly once.

The histories use one file store. They omit several machines, `--store-endpoints`, and most promises of input formats, ranking and security, which the test suites cover.

## Earlier releases

The programs of `ddd0f73`, `1f884f6`, `f681eeb` and `76a6d2c7` each wrote a store with indexes of every kind, upserts and deletes. All 207 old versions opened, 3,423 queries equalled the model, `verify` was clean, and further writes and rebuilds committed.

Three clusters of `76a6d2c7` were upgraded by [the documented steps](../docs/deployment.md#across-protocols): with SIGTERM, with SIGKILL, and on MinIO. None of 18,119 queries failed, and none of 5,414 writes was lost.

## Reproductions

Of the 401 scripts that showed the bugs of earlier releases, 380 report the right behaviour. One of those ran separately, with DuckDB 1. Eight had to be adapted, and another model confirmed that each still tests its bug:

- Six now pass `since_version`, which a `replace` requires. One of them also waits 520 s instead of 150 for its import, with the same limits on the writers' waits.
- That of H115 waits 40 s instead of 5 for loading. It still fails on 0.5.0.
- That of P100 repeats an update after the documented 503.

| Other scripts | Reason |
| --: | --- |
| 9 | Limits that the manual states: whole rows under `if_greater`, no tombstones, exports without a marker, a hybrid query's counts, and further spellings |
| 6 | Known issues: P103 twice, P102, P8, H31 and H112 |
| 4 | Intended changes: no vector is inferred from values alone, an unnamed pandas index is ignored, a damaged head needs a repair, and a response has `sequence` |
| 1 | A query that needs the store waits for its `timeout_ms` in an outage |
| 1 | H116's first leader never runs the pass that stores the summaries |

## Simulations

Each of eight simulations ran 1,000 new seeds from 9,000,000 without a failure: the system's three, the tier, the table, the sweep, repairs and one build.

An earlier run of seeds from 8,000,000, on `1b8c4f26`, found [H141](bugs/h141-load-plans-alternate.md), [H142](bugs/h142-node-beside-damaged-records.md) and [a wrong oracle](bugs/h116-new-leader-reads-every-version.md) of the sweep.

## Soak

**The soak test failed one limit,** on `52f95cc5`, which lacks the last fixes of purges, repairs, deletes and CSV. That is [K26](bugs/k26-descriptors-in-the-soak-test.md). It had 415,642 queries, 1,399 rounds of writes and 187 of builds. Each of 97 versions answered 10 minutes after it was superseded. Files of aborted and refused builds were gone within 5 minutes, and those of abandoned appends within 36.

| Mean MiB | Minutes 30 to 40 | 60 to 70 |
| --- | --: | --: |
| The larger query node | 4,988 | 5,273 |
| Leader | 308 | 322 |
| Store | 318 | 331 |

## The README

Its two commands, the demo and `make test`, passed in a fresh clone of `f708d732`.

## Recall

| Commit | New seeds | Measurements | Under 0.95 | Lowest | Most queries of a measurement without a true hit |
| --- | --- | --: | --: | --: | --: |
| `1b8c4f26` | 9001 to 9200 | 2,608 | 0 | 0.958 | 0.4% |
| `37852ef1`, which has the final search | 9201 to 9400 | 2,602 | 0 | 0.956 | 0.8% |

Each measurement has 250 queries of one kind under one filter. [A100](bugs/a100-vector-recall.md) has the cases outside the generator that stay lower.

## Many workers and tables

These ran on `1b8c4f26`, on four saturated cores.

- Two builds committed and verified on 400 worker processes, one with 3% of them killed or paused. 1,000 workers have not run: 700 idle ones took 10.5 GiB.
- With 5,000 indexed tables in use, no answer was wrong, but a one-row write took a median of 16 s, against 0.6 s with 2,000 tables. After a query node was killed, writes took up to 102 s and four queries got 503. The cause may be the machine, or [A109](bugs/a109-many-tables-are-stale.md).

## Leads that were not followed

- A `replace` of 900 rows with `if_greater`, under 3 writes a second, took 100 s at a store latency of 150 ms, and had not ended after 325 s at 500 ms.
- With one of three endpoints running without its volume, 2 of 10 rebuilds failed as damaged instead of waiting.
- One unreadable head once failed `GET /tables` for all tables.
- Beside oversized deletes, the longest large query took 7.5 and 7.3 s, against 2.9 and 3.5 s on `1b8c4f26`. A third pair was equal.
- A CSV column named `date1` or `app_version2` counts as neither a date nor a version (A103, L107).
- Partitions in exponent notation, such as `t=-1.0E-4`, are not ordered by value (L123).
