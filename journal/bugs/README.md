# Bugs

The state of every known bug. L is lost or changed data, A a wrong answer, M a crash, memory or security, H a failed query or a hang, and P another broken promise. K are those that the project had recorded before, and that no other row covers. Nearly all were found by an independent test by a model.

A bug that is not wholly fixed has a line in the [README](../../README.md#known-issues), and a test in `python/tests/known_issues` that is expected to fail and names its ID. The exceptions are K21 and K23 to K25, which are gaps in measurements and tests. [What the fixes cost](costs.md) has the figures.

| ID | Subject | State | Causes |
| --- | --- | --- | --- |
| L1 | A re-created table answers its predecessor's idempotency keys | Fixed | [1](l1-keys-of-dropped-table.md) |
| L2 | A cluster on a copy of the store uses the original's leader | Fixed | [1](l2-address-is-not-a-cluster.md) |
| L3 | A drop reaches another cluster at the former leader's address | Fixed | [1](l2-address-is-not-a-cluster.md) |
| L4 | `retry` commits to a reused name, or imports twice | Fixed | [1](l4-retry-of-dropped-or-retried-build.md) |
| L5 | A part that overlaps its commit is dropped | Fixed | [1](l5-part-that-overlaps-its-commit.md) |
| L6 | A repeated key with another partition is dropped | Fixed | [1](l6-partitions-in-the-fingerprint.md) |
| L7 | A compaction replaces an intact file with a damaged one | Fixed | [1](l7-unchecked-build-files.md) |
| L8 | A damaged file or manifest is committed | Fixed | [1](l8-no-checksum-on-gcs-and-azure.md), [2](l8-unchecked-write-objects.md) |
| L9 | A table without its head is created again and swept | Fixed | [1](l9-table-without-a-head.md) |
| L10 | An update erases the stored pandas index | Fixed | [1](l10-omitted-pandas-index.md) |
| L11 | Dicts in pandas objects lose their omissions | Fixed | [1](l11-dicts-in-frames.md) |
| L12 | A frame as a `?` value binds its column names | Fixed | [1](l12-bound-values.md) |
| L13 | `delete` ignores the first of two filters | Fixed | [1](l13-repeated-flags.md) |
| L14 | A filter evaluates a comment, or compares a key as a time | Fixed | [1](l14-executable-comments.md), [2](l14-key-compared-as-time.md) |
| L15 | The Python client changes values | Fixed | [1](l15-python-inference.md) |
| L16 | `to_pandas` rounds integers beside a null | Fixed | [1](l16-to-pandas-integers.md) |
| L17 | Invalid values are stored as other values | Fixed | [1](l17-decimal-precision.md), [2](l17-float-to-decimal.md), [3](l17-lenient-parsers.md), [4](l17-pandas-period.md) |
| L18 | Inference rounds doubles, or makes `""` null | Partly fixed | [1](l18-doubles-rounded-by-inference.md), [2](l18-empty-string-inferred-as-null.md), [3](l18-last-part-decides-schema.md) |
| L19 | A partition value or a pandas index is dropped | Fixed | [1](l19-dropped-partition.md), [2](l19-named-range-index.md) |
| L20 | A directory's name overwrites values | Fixed | [1](l20-directory-overwrites-update.md), [2](l20-partition-replaces-nulls.md) |
| L21 | The wrong input is loaded | Fixed | [1](l21-empty-compressed-file.md), [2](l21-object-and-prefix.md), [3](l21-part-of-delta-table.md) |
| L22 | A reader's batch of another schema is reinterpreted | Fixed | [1](l22-reader-batches-reinterpreted.md) |
| L23 | A float for a decimal column gains digits | Fixed | [1](l17-float-to-decimal.md) |
| L24 | `NaT` as a `?` value deletes every row | Fixed | [1](l12-bound-values.md) |
| L25 | Widening makes an infinite date unreadable | Partly fixed | [1](l25-infinite-date-widened.md) |
| L26 | Widening makes null lists unreadable | Fixed | [1](l26-null-lists-widened.md) |
| L27 | A compaction commits a lost deletion file | Fixed | [1](l27-unchecked-carried-deletions.md) |
| L28 | Digits for a time column become another time | Fixed | [1](l28-digits-as-time-units.md) |
| L29 | `to_pandas` rounds nested integers | Fixed | [1](l16-to-pandas-integers.md) |
| L30 | Further Python values are changed | Fixed | [1](l30-nested-nan-and-time-multiples.md) |
| L31 | A partition comes from an unresolved or non-UTF-8 path | Fixed | [1](l31-unresolved-partition-path.md) |
| L32 | Leap seconds and skipped local times are changed | Fixed | [1](l32-nonexistent-times.md) |
| L33 | `delete?dry_run=true` deletes | Fixed | [1](l33-ignored-query-parameters.md) |
| L34 | An import commits a value that was damaged in transit | Fixed | [1](l34-import-damaged-in-transit.md) |
| L35 | One damaged timestamp expires retained versions | Fixed | [1](l35-damaged-timestamp.md) |
| L36 | A restore loses its source to cleanup | Fixed | [1](l36-restore-loses-its-source.md) |
| L37 | An old head that is put back makes cleanup delete later commits | Open | [1](l37-older-head-put-back.md) |
| L38 | Python results truncate or fail on nanosecond times | Partly fixed | [1](l38-nanoseconds-in-python-results.md) |
| A1 | Queries are answered from another cluster | Fixed | [1](l2-address-is-not-a-cluster.md) |
| A2 | Low recall for appended rows that the model does not describe | Fixed | [1](a2-dense-and-drifted-rows.md), [2](a2-sample-grouped-unlike-rows.md) |
| A3 | Huge and subnormal vectors are misranked or omitted | Fixed | [1](a3-overflowing-distances.md), [2](a3-subnormal-vector.md) |
| A4 | Near-duplicates get the distance 0 | Partly fixed | [1](a4-copy-in-another-segment.md), [2](a4-near-duplicates.md) |
| A5 | Low recall between clusters, or with one topic a shard | Fixed | [1](a5-queries-between-clusters.md), [2](a5-shard-with-all-hits.md) |
| A6 | An added column reuses a column id | Fixed | [1](a6-reused-column-id.md) |
| A7 | `exhaustive` scans another column | Fixed | [1](a7-exhaustive-changes-the-column.md) |
| A8 | Pages repeat and skip rows | Partly fixed | [1](a8-order-of-equal-keys.md), [2](a8-pages-depend-on-the-cache.md) |
| A9 | BM25 counts the wrong rows | Partly fixed | [1](a9-deleted-rows-without-an-index.md), [2](a9-revived-rows-counted-twice.md) |
| A10 | A dropped table is served after its name is reused | Partly fixed | [1](a10-dropped-table-served-after-reuse.md) |
| A11 | Answers are staler than promised | Partly fixed | [1](a11-staleness-beyond-its-limit.md) |
| A12 | A Python connection misses its own writes | Fixed | [1](a12-own-schema-change.md) |
| A13 | Text search matches or misses wrongly | Partly fixed | [1](a13-text-matches.md) |
| A14 | A restore commits an index of another column type | Fixed | [1](a14-restored-index-of-another-type.md) |
| A15 | `verify` omits damaged files and the archive | Fixed | [1](a15-verify-omits-damaged-files.md), [2](a15-verify-skips-the-archive.md) |
| A16 | The DuckDB example returns other values than queries | Fixed | [1](a16-duckdb-example.md) |
| A17 | `/ui` shows other results and states than the cluster has | Fixed | [1](a17-page.md) |
| A18 | `chinese` misses a word inside a sentence | Fixed | [1](a18-chinese-word-in-sentence.md) |
| A19 | Korean letters match wrongly | Fixed | [1](a19-korean-letters.md) |
| A20 | A connection reads a version before one that it named | Fixed | [1](a20-explicit-version-not-recorded.md) |
| A21 | A restore attaches refine files of another dimension | Fixed | [1](a21-refine-files-of-another-dimension.md) |
| A22 | `verify` omits a partition file behind a damaged directory | Fixed | [1](a15-verify-omits-damaged-files.md) |
| A23 | Low recall for TF-IDF vectors | Open | [1](a23-sparse-vectors.md) |
| A24 | Low recall near a small appended topic | Open | [1](a24-small-appended-topics.md) |
| A25 | A slow store lowers the recall | Fixed | [1](a25-fallback-on-a-slow-store.md) |
| M1 | Cleanup exhausts every leader's memory | Fixed | [1](m1-references-of-retained-versions.md) |
| M2 | The messages of refused writes are stored whole | Partly fixed | [1](m2-messages-of-refused-writes.md) |
| M3 | A build of too many tasks kills every leader | Fixed | [1](m3-build-of-too-many-tasks.md), [2](m3-dry-run-with-tiny-thread-memory.md) |
| M4 | A declared type overflows the stack | Fixed | [1](m4-quoted-type-name.md), [2](m4-subquery-in-filter.md) |
| M5 | Clients without a key exhaust memory | Partly fixed | [1](m5-clients-without-a-key.md) |
| M6 | Stalled or chunked bodies block other requests | Fixed | [1](m6-bodies-charged-in-advance.md) |
| M7 | Loading exceeds `--memory-limit` | Open |  |
| M8 | Small inputs decode to gigabytes | Open |  |
| M9 | Deletes have no admission | Open |  |
| M10 | Results, keys, pages and models are outside the budgets | Open | [1](m10-keys-of-a-dense-append.md) |
| M11 | Workers exceed `--memory-limit` | Open |  |
| M12 | A zoned timestamp panics JSON output | Fixed | [1](m12-local-time-beyond-calendar.md) |
| M13 | Errors print control characters | Fixed | [1](m13-control-characters.md) |
| M14 | A numpy integer after a time crashes Python | Fixed | [1](l30-nested-nan-and-time-multiples.md) |
| M15 | A subquery in a filter aborts the node | Fixed | [1](m4-subquery-in-filter.md) |
| M16 | Column names have no length limit | Partly fixed | [1](m16-long-column-names.md) |
| H1 | Builds wait for the largest worker | Fixed | [1](h1-largest-worker-without-store.md) |
| H2 | The fleet of the moment decides what an index is | Fixed | [1](h2-absent-nodes-lower-the-shard-count.md), [2](h2-fleet-decides-the-model.md) |
| H3 | A rebuild on a nearly full tier commits unloaded shards | Open |  |
| H4 | A rebuild with appends overloads a busy tier | Open |  |
| H5 | A store outage stops `bounded` queries | Open |  |
| H6 | A node never becomes ready | Open |  |
| H7 | Pins starve under commits | Fixed | [1](h7-pins-starve-under-commits.md) |
| H8 | A burst of deletes stalls a table | Open |  |
| H9 | Writes starve | Open |  |
| H10 | Writes find no working leader | Partly fixed | [1](h10-former-leader-answers-401.md) |
| H11 | Gaps in the failover of queries | Open |  |
| H12 | One damaged head, manifest or trailer disables intact data | Open |  |
| H13 | A truncated file is never reported | Fixed | [1](h13-truncated-file-store-object.md) |
| H14 | Disconnects leak transactions; a full file store cannot be emptied | Open |  |
| H15 | Clients hang, overrun their timeouts, or give up early | Fixed | [1](h15-requests-without-timeout.md), [2](h15-response-cut-in-headers.md), [3](h15-waiting-for-a-build.md) |
| H16 | `stagedex up` exits after 60 s | Open |  |
| H17 | Text queries time out after an upgrade from 0.2.0 | Open |  |
| H18 | A swept file is reported as damaged | Open |  |
| H19 | A query outlasts its `timeout_ms` | Open |  |
| H20 | One damaged response is reported as a damaged file | Fixed | [1](h20-damage-in-transit.md) |
| H21 | A leader without one store endpoint never resigns | Open | [1](h21-leader-without-one-endpoint.md) |
| H22 | A cut between query nodes delays every write | Open | [1](h22-cut-between-query-nodes.md) |
| H23 | A hung cache disk delays every write | Open | [1](h23-hung-cache-disk.md) |
| H24 | An index restore starves under appends | Open | [1](h24-index-restore-under-appends.md) |
| H25 | One unreadable table stops the cleanup and takeover of all | Fixed | [1](h25-one-table-stops-all.md) |
| H26 | A file store without inodes never recovers | Open | [1](h26-file-store-without-inodes.md) |
| H27 | `verify` waits for workers without the store | Fixed | [1](h27-verify-on-worker-without-store.md) |
| H28 | A node with a slow store finds no leader | Fixed | [1](h28-slow-read-of-the-lease.md) |
| H30 | An invalid Python query waits for an unreachable store | Open | [1](h30-invalid-query-waits-for-the-store.md) |
| H31 | Queries of near-duplicates fail during a store outage | Open | [1](h31-exact-ranking-in-an-outage.md) |
| P1 | Versions never expire | Partly fixed | [1](p1-auto-index-without-workers.md), [2](p1-expiry-across-leaders.md), [3](p1-lowered-pin-ttl.md) |
| P2 | `auto_index` rewrites large files, or unbalances shards | Fixed | [1](p2-auto-index-moves-rows-to-one-shard.md), [2](p2-auto-index-rewrites-large-files.md) |
| P3 | A repeat with the same key gets a conflict | Fixed | [1](p3-python-bytes-of-equal-rows.md), [2](p3-repeats-of-drop-and-aborted-append.md) |
| P4 | A live append is aborted | Partly fixed | [1](p4-live-append-was-aborted.md) |
| P5 | An added column or index fails a write or a purge | Partly fixed | [1](p5-column-added-before-the-commit.md), [2](p5-column-added-between-parts.md), [3](p5-purge-after-a-racing-index.md) |
| P6 | No rebuild repairs a key lookup | Fixed | [1](p6-damaged-key-lookup.md) |
| P7 | Valid requests are refused | Open |  |
| P8 | Providers' answers are misread | Open |  |
| P9 | Start-up accepts a store that cannot work | Open |  |
| P10 | An exit status, ignored fields, a label, and garbage collection after a fork | Fixed | [1](p10-conflict-hides-invalid-part.md), [2](p10-fork-without-collector.md), [3](p10-label-escaped-twice.md), [4](p10-unknown-column-fields.md) |
| P11 | The first concurrent Python calls raise `AttributeError` | Fixed | [1](p11-partly-imported-pandas.md) |
| P12 | An upsert of a null struct is refused | Fixed | [1](l15-python-inference.md) |
| P13 | `to_polars` fails on some offsets and decimals | Fixed | [1](p13-types-that-polars-lacks.md) |
| P14 | A lost old manifest stops expiry | Fixed | [1](p14-lost-manifest-stops-expiry.md) |
| P15 | One table's slow cleanup delays the others' | Partly fixed | [1](h25-one-table-stops-all.md) |
| P16 | No rebuild repairs a refine file of a dropped index | Open | [1](p16-refine-file-of-dropped-index.md) |
| P17 | `stagedex up` passes a worker's memory variable to the query node | Fixed | [1](p17-memory-variable-of-up.md) |
| P18 | `stagedex-bench operations` fails | Fixed | [1](p18-operations-benchmark.md) |
| P19 | Python refuses a masked scalar | Fixed | [1](p19-masked-scalar.md) |
| K6 | The loss of a log's last record is not detected | Open |  |
| K13 | A failover reaches a partly loaded replica; a slow node keeps its shards | Partly fixed | [1](k13-failover-to-partly-loaded-replica.md) |
| K19 | The leader holds a table's whole archive | Open |  |
| K20 | Leader changes and clock steps delay cleanup and alerts | Open |  |
| K21 | 24 nodes do not serve 5,000 queries a second at 250 million rows; 2 billion rows have never run | Open |  |
| K22 | Three query tests fail now and then | Fixed | [1](k22-flaky-query-tests.md) |
| K23 | Five tests were loosened after a failure | Open |  |
| K24 | The soak test, the long fuzz runs and the 100,000-seed simulation last ran on format 1 | Open |  |
| K25 | The suite has not run with the clock far ahead | Open |  |
