# Bugs

The state of every known bug. L is lost or changed data, A a wrong answer, M a crash, memory or security, H a failed query or a hang, and P another broken promise. K are those that the project had recorded before, and that no other row covers. Nearly all were found by an independent test by a model.

A bug that is not wholly fixed has a line in the [known issues](../../README.md#known-issues), and a test in `python/tests/known_issues` that is expected to fail and names its ID; those of L75, A100, A109, H111, H112 and H142 are Rust tests. The exceptions are K21, K23 and K24, which are gaps in measurements and tests, and the remainders that the known issues mark. [What the fixes cost](costs.md) has the figures.

| ID | Subject | State | Causes |
| --- | --- | --- | --- |
| L1 | A re-created table answers its predecessor's idempotency keys | Fixed | [1](l1-keys-of-dropped-table.md) |
| L2 | A cluster on a copy of the store uses the original's leader | Fixed | [1](l2-address-is-not-a-cluster.md) |
| L3 | A drop reaches another cluster at the former leader's address | Fixed | [1](l3-drop-reaches-another-cluster.md) |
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
| L17 | Invalid values are stored as other values | Fixed | [1](l17-decimal-precision.md), [2](l23-float-to-decimal.md), [3](l17-lenient-parsers.md), [4](l17-pandas-period.md) |
| L18 | Inference rounds doubles, or makes `""` null | Fixed | [1](l18-doubles-rounded-by-inference.md), [2](l18-empty-string-inferred-as-null.md), [3](l18-last-part-decides-schema.md), [4](l18-later-parts-rounded.md) |
| L19 | A partition value or a pandas index is dropped | Fixed; an ignored index is [intended](../pandas-index.md) | [1](l19-dropped-partition.md), [2](l19-named-range-index.md), [3](l19-partition-in-another-case.md), [4](l19-unnamed-index-of-ids.md) |
| L20 | A directory's name overwrites values | Fixed | [1](l20-directory-overwrites-update.md), [2](l20-partition-replaces-nulls.md) |
| L21 | The wrong input is loaded | Fixed | [1](l21-empty-compressed-file.md), [2](l21-object-and-prefix.md), [3](l21-part-of-delta-table.md) |
| L22 | A reader's batch of another schema is reinterpreted | Fixed | [1](l22-reader-batches-reinterpreted.md) |
| L23 | A float for a decimal column gains digits | Fixed | [1](l23-float-to-decimal.md) |
| L24 | `NaT` as a `?` value deletes every row | Fixed | [1](l24-missing-time-as-a-value.md) |
| L25 | Widening makes an infinite date unreadable | Fixed | [1](l25-infinite-date-widened.md) |
| L26 | Widening makes null lists unreadable | Fixed | [1](l26-null-lists-widened.md) |
| L27 | A compaction commits a lost deletion file | Fixed | [1](l27-unchecked-carried-deletions.md) |
| L28 | Digits for a time column become another time | Fixed | [1](l28-digits-as-time-units.md) |
| L29 | `to_pandas` rounds nested integers | Fixed | [1](l29-nested-integers-in-pandas.md) |
| L30 | Further Python values are changed | Fixed | [1](l30-nested-nan-and-time-multiples.md) |
| L31 | A partition comes from an unresolved or non-UTF-8 path | Fixed | [1](l31-unresolved-partition-path.md) |
| L32 | Leap seconds and skipped local times are changed | Fixed | [1](l32-nonexistent-times.md) |
| L33 | `delete?dry_run=true` deletes | Fixed | [1](l33-ignored-query-parameters.md) |
| L34 | An import commits a value that was damaged in transit | Fixed | [1](l34-import-damaged-in-transit.md) |
| L35 | One damaged timestamp expires retained versions | Fixed | [1](l35-damaged-timestamp.md) |
| L36 | A restore loses its source to cleanup | Fixed | [1](l36-restore-loses-its-source.md) |
| L37 | An old head that is put back makes cleanup delete later commits | Fixed | [1](l37-older-head-put-back.md) |
| L38 | Python results truncate or fail on nanosecond times | Fixed | [1](l38-nanoseconds-in-python-results.md) |
| L39 | A partition of an argument is dropped after `.`, or if a pattern matches one | Fixed | [1](l39-dot-segments-in-arguments.md), [2](l39-partition-above-an-ordinary-directory.md) |
| L40 | A pattern loads Spark's uncommitted files | Fixed | [1](l40-uncommitted-spark-files.md) |
| L41 | An update overwrites the stored pandas index | Fixed by [an argument](../pandas-index.md) | [1](l41-update-of-a-sorted-result.md), [2](l41-update-overwrites-the-pandas-index.md), [3](l41-update-overwrites-a-second-level.md), [4](l41-update-refuses-an-index-of-ids.md), [5](l41-upsert-overwrites-the-pandas-index.md), [6](l41-update-with-a-categorical-index.md), [7](l41-row-numbers-in-a-second-level.md), [8](l41-float-row-numbers.md) |
| L42 | A named range level of a `MultiIndex` is dropped | Fixed | [1](l42-range-level-of-a-multi-index.md) |
| L43 | A pandas time beyond the year 9999 is changed | Fixed | [1](l43-pandas-time-beyond-datetime.md) |
| L44 | A time outside a day is read as midnight | Fixed | [1](l44-time-outside-a-day.md) |
| L45 | A damaged listing drops an acknowledged part | Fixed | [1](l45-damaged-listing-of-seals.md) |
| L46 | A part that got 409 stays stored | Fixed | [1](l46-refused-part-stays-stored.md) |
| L47 | After a backup during an upload, a commit names a missing file | Fixed | [1](l47-backup-during-a-part.md) |
| L48 | An import that 0.2.0 retried is appended again | Fixed | [1](l48-retry-of-a-format-1-import.md) |
| L49 | A message that is damaged between nodes is taken as sent | Fixed | [1](l49-damaged-message-between-nodes.md) |
| L50 | A polars column as a `?` value loses its nanoseconds | Fixed | [1](l50-polars-parameter-nanoseconds.md) |
| L51 | Three upgrade steps can lose writes | Fixed | [1](l51-conflict-of-an-open-append.md), [2](l51-keys-after-a-restore.md), [3](l51-writes-to-a-copy-without-a-file.md) |
| L52 | A raised retention does not keep held versions | Fixed | [1](l52-raised-retention.md) |
| L53 | Python results drop the time of a `Date64` | Fixed | [1](l53-time-of-a-date64.md) |
| L54 | A JSON upsert erases one of two struct fields of one name | Fixed | [1](l54-duplicate-struct-fields.md) |
| L56 | An import omits an object with a damaged trailer | Fixed | [1](l56-import-omits-damaged-trailer.md) |
| L59 | A distant directory replaces explicit nulls | Fixed | [1](l59-distant-directory-replaces-nulls.md) |
| L60 | A repeated commit gets 400 although it takes effect | Fixed | [1](l60-repeat-of-a-commit-refused.md) |
| L61 | A numpy array without dimensions is iterated | Fixed | [1](l61-zero-dimensional-array.md) |
| L62 | A level of objects overwrites the next level of a pandas index | Fixed | [1](l62-object-level-after-a-range.md) |
| L63 | A write is refused although a repeat with its key has committed | Fixed | [1](l63-refusal-after-a-committed-repeat.md) |
| L64 | NaN in `DataFrame.attrs` disables the checks of a pandas index | Fixed | [1](l64-non-finite-attrs.md) |
| L66 | Parquet with a coerced unit loses its time zone | Fixed | [1](l66-parquet-with-a-coerced-unit.md) |
| L67 | Local times follow outdated rules of their zone | Fixed | [1](l67-outdated-zone-rules.md) |
| L68 | Parquet of fastparquet loses its time zone | Fixed | [1](l68-time-zone-of-fastparquet.md) |
| L69 | Strings are shifted with pyarrow before 21 | Fixed | [1](l69-shifted-strings-of-old-pyarrow.md) |
| L70 | A JSON duration is read in another unit | Fixed | [1](l70-json-number-for-a-duration.md) |
| L71 | A DuckDB relation changes values of four types | Fixed | [1](l71-duckdb-export.md) |
| L72 | An update stores row numbers of float32 or of a category | Fixed | [1](l72-float-index-in-an-update.md) |
| L73 | A named pandas index rounds integers beside a null | Fixed | [1](l73-named-index-with-a-null.md) |
| L74 | Categorical times lose their zone with pyarrow before 25 | Fixed | [1](l74-categorical-times.md) |
| L75 | A metadata object with another one's content is trusted | Partly fixed | [1](l75-metadata-object-with-other-content.md), [2](l75-chunk-without-a-pinned-version.md), [3](l75-records-bound-to-keys.md), [4](l75-unbound-chunk-with-earlier-content.md) |
| L80 | A JSON map stores one key twice | Fixed | [1](l80-json-map-with-equal-keys.md) |
| L81 | A nested pandas `Period` is stored as its ordinal | Fixed | [1](l81-nested-period.md) |
| L82 | A Python write with an idempotency key shifts nested fixed-size lists | Fixed | [1](l82-keyed-write-of-nested-fixed-size-lists.md) |
| L83 | A delete by an indexed column counts deleted rows again, and drops live ones | Fixed | [1](../history-check-writes.md) |
| L84 | An upsert of a snapshot keeps a random row of a repeated key | Fixed | [1](../input-check.md) |
| L85 | CSV turns hexadecimal codes and long decimals into other numbers | Fixed | [1](../input-check.md) |
| L86 | An upserting import erases a column that only some objects lack | Fixed | [1](../release-check-0-5.md#findings) |
| L87 | A delayed request of a repair brings back an older head | Fixed | [1](l87-delayed-request-of-a-repair.md), [2](l87-late-swap-on-minio.md) |
| L88 | A repair drops the last commit of a swap that had several | Fixed | [1](l88-repair-drops-the-last-commit-of-a-swap.md) |
| L100 | Imports with `if_greater` delete rows of a repeated key | Fixed | [1](l100-repeated-keys-in-imports.md), [2](replace-reports-no-discarded-rows.md) |
| L101 | A `replace` without `since_version` undoes writes | Fixed | [1](l101-replace-without-since-version.md) |
| L102 | Imports erase stored values | Fixed | [1](l102-column-that-no-snapshot-file-has.md), [2](l102-imports-skip-checks-of-omitted-values.md) |
| L103 | An Iceberg partition with a special name imports as null | Fixed | [1](l103-iceberg-partition-names.md) |
| L104 | The repeat of an undone write reports success | Fixed, except for a restore by 0.5.0 | [1](l104-repeat-of-undone-write.md) |
| L105 | A `replace` reads a group's net effect | Fixed | [1](l105-replace-reads-net-effect-of-group.md) |
| L106 | Repeated commands and staged appends double rows | Fixed | [1](l106-staged-append-after-restore.md), [2](l106-write-commands-without-a-key.md) |
| L107 | Values change without an error | Partly fixed | [1](l107-empty-list-in-a-snapshot.md), [2](l107-empty-string-and-nan-become-null.md), [3](l107-numbers-lose-digits.md), [4](l107-ordinary-csv-is-refused.md) |
| L108 | A write stores fewer rows than its input | Fixed | [1](l108-record-taken-for-a-header.md), [2](l108-truncated-duckdb-relation.md) |
| L109 | A grouped update stores the values below a null struct | Fixed | [1](l109-values-below-a-null-struct.md) |
| L110 | `if_greater` compares times and numbers as bytes | Fixed | [1](l110-if-greater-compares-bytes.md) |
| L111 | Writes fit no serial order | Fixed | [1](l111-files-apply-out-of-order-or-in-part.md), [2](l111-refused-write-commits-later.md), [3](l111-upserting-import-serial-order.md) |
| L112 | A commit publishes a file that was lost while its build waited | Fixed | [1](l112-files-lost-while-a-build-waits.md) |
| L113 | A repair drops commits silently | Partly fixed | [1](l113-repair-discards-commits-silently.md) |
| L114 | An import takes a failed look-up for an absence | Fixed | [1](l114-lookups-that-prove-no-absence.md) |
| L115 | A forward step of the store's clock frees keys and versions | Fixed | [1](l115-forward-step-of-the-store-clock.md) |
| L116 | A store that restarted empty accepts writes | Fixed | [1](l116-endpoint-restarted-empty.md), [2](l116-uploads-to-an-only-endpoint.md) |
| L117 | A bound date matches text that is no date | Fixed | [1](l117-bound-dates-as-strings.md) |
| L118 | A skipped row widens its columns | Fixed | [1](l118-skipped-row-widens-columns.md) |
| L119 | An Iceberg partition value replaces or misses a field | Fixed | [1](l119-iceberg-partition-values.md) |
| L120 | A `replace` applies a delete's filter to a widened column | Fixed | [1](l120-delete-filter-after-widening.md) |
| L121 | An upserting import keeps `day=9` over `day=10` | Fixed | [1](l121-import-orders-objects-by-bytes.md) |
| L122 | A `replace` lowers a row of a repeated key | Fixed | [1](l122-replace-lowers-a-repeated-key.md) |
| L123 | An upsert keeps `day=-10` over `day=-9` | Fixed | [1](l123-negative-partitions-apply-by-magnitude.md) |
| L130 | A row that a concurrent write supersedes widens its columns | Partly fixed | [1](l130-overtaken-row-widens-columns.md) |
| A1 | Queries are answered from another cluster | Fixed | [1](a1-answers-from-another-cluster.md) |
| A2 | Low recall for appended rows that the model does not describe | Fixed | [1](a2-dense-and-drifted-rows.md), [2](a2-sample-grouped-unlike-rows.md) |
| A3 | Huge and subnormal vectors are misranked or omitted | Fixed | [1](a3-overflowing-distances.md), [2](a3-subnormal-vector.md) |
| A4 | Near-duplicates get the distance 0 | Partly fixed | [1](a4-copy-in-another-segment.md), [2](a4-near-duplicates.md) |
| A5 | Low recall between clusters, or with one topic a shard | Fixed | [1](a5-queries-between-clusters.md), [2](a5-shard-with-all-hits.md) |
| A6 | An added column reuses a column id | Fixed | [1](a6-reused-column-id.md) |
| A7 | `exhaustive` scans another column | Fixed | [1](a7-exhaustive-changes-the-column.md) |
| A8 | Pages repeat and skip rows | Fixed | [1](a8-order-of-equal-keys.md), [2](a8-pages-depend-on-the-cache.md) |
| A9 | BM25 counts the wrong rows | Fixed | [1](a9-deleted-rows-without-an-index.md), [2](a9-revived-rows-counted-twice.md), [3](a9-deleted-rows-of-an-index.md) |
| A10 | A dropped table is served after its name is reused | Fixed | [1](a10-dropped-table-served-after-reuse.md) |
| A11 | Answers are staler than promised | Partly fixed | [1](a11-staleness-beyond-its-limit.md) |
| A12 | A Python connection misses its own writes | Fixed | [1](a12-own-schema-change.md) |
| A13 | Text search matches or misses wrongly | Fixed | [1](a13-text-matches.md) |
| A14 | A restore commits an index of another column type | Fixed | [1](a14-restored-index-of-another-type.md) |
| A15 | `verify` omits damaged files and the archive | Fixed | [1](a15-verify-omits-damaged-files.md), [2](a15-verify-skips-the-archive.md) |
| A16 | The DuckDB example returns other values than queries | Fixed | [1](a16-duckdb-example.md) |
| A17 | `/ui` shows other results and states than the cluster has | Fixed | [1](a17-page.md) |
| A18 | `chinese` misses a word inside a sentence | Fixed | [1](a18-chinese-word-in-sentence.md) |
| A19 | Korean letters match wrongly | Fixed | [1](a19-korean-letters.md) |
| A20 | A connection reads a version before one that it named | Fixed | [1](a20-explicit-version-not-recorded.md) |
| A21 | A restore attaches refine files of another dimension | Fixed | [1](a21-refine-files-of-another-dimension.md) |
| A22 | `verify` omits a partition file behind a damaged directory | Fixed | [1](a22-verify-behind-a-damaged-directory.md) |
| A23 | Low recall for TF-IDF vectors | Fixed | [1](a23-sparse-vectors.md) |
| A24 | Low recall near a small appended topic | Fixed | [1](a24-small-appended-topics.md) |
| A25 | A slow store lowers the recall | Fixed | [1](a25-fallback-on-a-slow-store.md) |
| A26 | Small inner products have a wrong distance or order | Fixed | [1](a26-small-inner-products.md) |
| A27 | A restored scalar index misfilters a widened column | Fixed | [1](a27-restored-index-with-other-text.md) |
| A28 | An append across the repair of column ids is misindexed | Fixed | [1](a28-append-across-column-id-repair.md) |
| A29 | A filtered vector query returns a row twice | Fixed | [1](a29-row-returned-twice.md) |
| A30 | A frame as a query vector searches for its labels | Fixed | [1](a30-frame-as-query-vector.md) |
| A31 | A folded phrase misses a row of mixed stems | Fixed | [1](a31-phrase-of-mixed-stems.md) |
| A34 | A Lao phrase loses a symbol at its start or end | Fixed | [1](a34-lao-phrase-drops-symbol.md) |
| A35 | Low recall for dense rows in many small families | Fixed | [1](a35-small-dense-families.md) |
| A36 | Low recall under `dot` near small topics | Fixed | [1](a36-small-topics-under-dot.md) |
| A37 | An earlier outage excuses a long pause | Fixed | [1](a37-outage-excused-a-long-pause.md) |
| A38 | One refused poll lifts the staleness limit across a later pause | Fixed | [1](a38-refusal-excused-a-later-gap.md) |
| A39 | A lost poll of an idle table lets an answer be a minute stale | Fixed | [1](a39-lost-poll-of-an-idle-table.md) |
| A40 | `to_pandas` drops the zone of timestamps in a list | Fixed | [1](a40-zone-of-list-items.md) |
| A41 | One damaged listing omits a table from `GET /tables` | Fixed | [1](a41-damaged-listing-omits-a-table.md) |
| A42 | Low recall near small topics that are spread over clusters | Fixed | [1](a42-spread-topics.md) |
| A43 | Low recall near families that are appended, or a minority | Fixed | [1](a43-minority-families.md) |
| A44 | One attached symbol changes an n-gram ranking | Fixed | [1](a44-symbol-changes-ngram-ranking.md) |
| A46 | A 200 that is damaged into 304 makes a `strong` query stale | Fixed | [1](a46-damaged-304.md) |
| A47 | A `DATE` literal keeps its time of day | Fixed | [1](a47-date-literal-with-a-time.md) |
| A48 | `to_polars` wraps huge numbers of seconds | Fixed | [1](a48-seconds-in-polars.md) |
| A53 | A paused `verify` reports a new table of the same name as damaged | Fixed | [1](a53-verify-after-name-reuse.md) |
| A54 | A paused list of files reports an expired version as damaged | Fixed | [1](a54-file-list-of-an-expired-version.md) |
| A56 | A delayed deletion hides a node that serves a dropped table | Fixed | [1](a56-delayed-deletion-of-a-node-record.md) |
| A57 | A damaged listing hides a node that serves a dropped table | Fixed | [1](a57-damaged-listing-of-nodes.md) |
| A60 | A damaged record hides a node that serves a dropped table | Fixed | [1](a60-damaged-node-record.md) |
| A61 | A replacement keeps an obsolete row of a repeated key after a compaction | Fixed | [1](../replace-if-greater.md#following-rows-through-compactions) |
| A100 | Low recall under filters and after writes | Partly fixed | [1](a100-vector-recall.md), [2](n4-rebuild-forgets-sampled-queries.md) |
| A101 | `collapse` restarts the ranks | Fixed | [1](a101-collapse-restarts-ranks.md) |
| A102 | Alternatives match or rank wrongly | Fixed | [1](a102-rules-of-alternatives.md) |
| A103 | One cell makes a CSV column text | Partly fixed | [1](a103-one-field-makes-a-column-text.md) |
| A104 | A `vector_key` query misses its own write | Fixed | [1](a104-vector-key-misses-own-write.md) |
| A105 | Large boosts overflow, and a facet's bound is rounded | Fixed | [1](a105-large-boosts-and-long-bounds.md) |
| A106 | Quantities and highlights match wrongly | Fixed | [1](a106-quantities-and-highlights.md) |
| A107 | The check before publishing misleads | Fixed | [1](a107-compare-ignores-counts-and-facets.md), [2](a107-superseded-adopted-index.md) |
| A108 | Options are dropped silently | Fixed | [1](a108-dropped-options.md) |
| A109 | With many tables, `bounded` answers are too stale | Partly fixed | [1](a109-many-tables-are-stale.md) |
| A110 | Monitoring misleads | Fixed | [1](a110-lost-head-reported-as-absent.md), [2](a110-night-without-an-alert.md), [3](a110-recall-of-appended-rows.md), [4](a110-verify-stops-at-the-first-object.md) |
| A111 | `/ui` misleads | Partly fixed | [1](a111-page.md) |
| A112 | Totals change the rows of a vector page | Fixed | [1](a112-totals-change-vector-pages.md) |
| A113 | A dropped table is served during an upgrade | Fixed | [1](a113-stale-reads-under-an-earlier-leader.md) |
| A114 | An unsigned integer makes a column of CSV text | Fixed | [1](a114-unsigned-integers-become-text.md) |
| A115 | A timestamp without a zone is compared as UTC | Fixed | [1](a115-local-time-is-compared-as-utc.md) |
| A116 | A Thai or Lao phrase misses its own row | Fixed | [1](a116-phrase-is-cut-inside-a-grapheme.md) |
| A117 | Words with an empty stem match each other | Fixed | [1](a117-words-with-an-empty-stem.md) |
| A118 | A Myanmar phrase ends between reordered marks | Open | [1](a118-phrase-ends-between-reordered-marks.md) |
| A120 | A staged query misses a commit that changed no row | Fixed | [1](a120-staged-query-misses-a-commit.md) |
| M1 | Cleanup exhausts every leader's memory | Fixed | [1](m1-references-of-retained-versions.md) |
| M2 | The messages of refused writes are stored whole | Fixed | [1](m2-messages-of-refused-writes.md), [2](m2-value-in-the-error-of-an-import.md) |
| M3 | A build of too many tasks kills every leader | Fixed | [1](m3-build-of-too-many-tasks.md), [2](m3-dry-run-with-tiny-thread-memory.md) |
| M4 | A declared type overflows the stack | Fixed | [1](m4-quoted-type-name.md), [2](m15-subquery-in-filter.md) |
| M5 | Clients without a key exhaust memory | Fixed | [1](m5-clients-without-a-key.md) |
| M6 | Stalled or chunked bodies block other requests | Fixed | [1](m6-bodies-charged-in-advance.md) |
| M7 | Loading exceeds `--memory-limit` | Fixed | [1](m7-cancelled-loads-kept-their-threads.md), [2](m7-huge-pages-of-thread-heaps.md), [3](m7-thread-for-each-short-load.md) |
| M8 | Small inputs decode to gigabytes | Fixed | [1](m8-shared-string-views.md), [2](m8-sparse-json-objects.md), [3](m8-wide-structs.md) |
| M9 | Deletes have no admission | Fixed | [1](m9-deletes-without-admission.md) |
| M10 | Results, keys, pages and models are outside the budgets | Fixed | [1](m10-keys-of-a-dense-append.md), [2](m10-huge-parquet-pages.md), [3](m10-keys-of-an-upsert.md), [4](m10-models-of-many-tables.md), [5](m10-results-of-peers.md), [6](m10-size-of-a-response.md) |
| M11 | Workers exceed `--memory-limit` | Fixed | [1](m11-calibration-of-many-shards.md), [2](m11-rows-too-large-for-a-worker.md), [3](m11-tasks-planned-for-a-larger-worker.md), [4](m11-long-rows-by-real-bytes.md) |
| M12 | A zoned timestamp panics JSON output | Fixed | [1](m12-local-time-beyond-calendar.md) |
| M13 | Errors print control characters | Fixed | [1](m13-control-characters.md) |
| M14 | A numpy integer after a time crashes Python | Fixed | [1](m14-numpy-integer-after-a-time.md) |
| M15 | A subquery in a filter aborts the node | Fixed | [1](m15-subquery-in-filter.md) |
| M16 | Column names have no length limit | Fixed | [1](m16-long-column-names.md) |
| M17 | A node record of another build stops every query node | Fixed | [1](m17-node-record-of-another-build.md) |
| M18 | A damaged row address sizes an allocation | Fixed | [1](m18-offset-sizes-an-allocation.md) |
| M19 | The n-grams of a long row exceed a worker's memory limit | Fixed | [1](m19-memory-of-ngram-rows.md) |
| M20 | One Arrow response exceeds `--memory-limit` | Fixed | [1](m20-copies-of-an-arrow-response.md) |
| M21 | Long keys are outside a query node's budgets | Fixed | [1](m21-keys-of-a-result.md), [2](m21-loading-long-keys.md), [pool](../memory-pool.md) |
| M22 | One folded phrase exceeds a query node's memory limit | Fixed | [1](m22-matches-of-a-folded-phrase.md) |
| M23 | The n-grams of a long word with a symbol exceed the memory limit | Fixed | [1](m23-ngrams-of-a-word-with-a-symbol.md) |
| M24 | Han text without separators exceeds a worker's memory limit | Fixed | [1](m24-chinese-without-separators.md), [2](m11-long-rows-by-real-bytes.md), [3](m102-writes-outside-the-pool.md) |
| M25 | Loads take far more memory than their results | Fixed | [1](m25-loading-key-orders.md), [pool](../memory-pool.md) |
| M100 | Lakehouse metadata aborts every worker | Partly fixed | [1](m100-lakehouse-metadata.md), [2](m100-task-that-ends-its-workers.md) |
| M101 | Queries allocate outside the pool | Partly fixed | [1](m101-queries-outside-the-pool.md) |
| M102 | Writes are outside the pool | Partly fixed | [1](m102-writes-outside-the-pool.md) |
| M103 | Work outlives its request | Fixed | [1](m103-wide-csv-blocks-writes.md), [2](m103-queries-after-their-timeout.md), [3](m102-writes-outside-the-pool.md) |
| M104 | Tokens and values reach errors and logs | Fixed | [1](m104-session-token.md), [2](m104-values-in-errors-and-logs.md) |
| H1 | Builds wait for the largest worker | Fixed | [1](h1-largest-worker-without-store.md) |
| H2 | The fleet of the moment decides what an index is | Fixed | [1](h2-absent-nodes-lower-the-shard-count.md), [2](h2-fleet-decides-the-model.md) |
| H3 | A rebuild on a nearly full tier commits unloaded shards | Fixed | [1](h3-rebuild-without-room.md), [2](h3-eviction-without-the-store.md), [3](../shard-count.md) |
| H4 | A rebuild with appends overloads a busy tier | Partly fixed | [1](h4-no-backpressure.md) |
| H5 | A store outage stops `bounded` queries | Fixed | [1](h5-polls-of-many-tables.md), [2](h5-served-version-was-unloaded.md), [3](h5-waiting-queries-filled-the-budget.md) |
| H6 | A node never becomes ready | Fixed | [1](h6-first-build.md), [2](h6-unreadable-object.md) |
| H7 | Pins starve under commits | Fixed | [1](h7-pins-starve-under-commits.md) |
| H8 | A burst of deletes stalls a table | Fixed | [1](h8-burst-of-deletes.md) |
| H9 | Writes starve | Fixed; see H105 | [1](h9-key-lookup-of-many-files.md), [2](h9-rebase-outlasts-reservation.md), [3](h9-upserts-on-gcs.md), [4](../group-commit.md) |
| H10 | Writes find no working leader | Fixed | [1](h10-former-leader-answers-401.md), [2](h10-leader-with-one-worker.md), [3](h10-stalled-connection-to-the-leader.md) |
| H11 | Gaps in the failover of queries | Fixed | [1](h11-loss-of-most-nodes.md), [2](h11-node-that-the-store-denies.md), [3](h11-record-deleted-by-partitioned-process.md), [4](h11-unwritable-cache-directory.md) |
| H12 | One damaged head, manifest or trailer disables intact data | Partly fixed | [1](h12-damaged-latest-manifest.md), [2](h12-damaged-trailer.md), [3](h12-manifest-cached-by-the-leader.md), [4](h12-part-reports-missing-table.md), [5](../table-repair.md) |
| H13 | A truncated file is never reported | Fixed | [1](h13-truncated-file-store-object.md) |
| H14 | Disconnects leak transactions; a full file store cannot be emptied | Fixed | [1](h14-disconnect-during-open.md) |
| H15 | Clients hang, overrun their timeouts, or give up early | Partly fixed; see H106 | [1](h15-requests-without-timeout.md), [2](h15-response-cut-in-headers.md), [3](h15-waiting-for-a-build.md) |
| H16 | `stagedex up` exits after 60 s | Fixed | [1](h16-up-exits-after-60-s.md) |
| H17 | Text queries time out after an upgrade from 0.2.0 | Partly fixed | [1](h17-unloaded-parts-of-format-1.md) |
| H18 | A swept file is reported as damaged | Fixed | [1](h18-files-of-a-stale-version.md), [2](h18-files-of-an-aborted-write.md) |
| H19 | A query outlasts its `timeout_ms` | Fixed | [1](h19-like-on-a-long-value.md), [2](h19-timeout-of-each-resolution.md), [3](h19-unknown-transaction.md) |
| H20 | One damaged response is reported as a damaged file | Fixed | [1](h20-damage-in-transit.md) |
| H21 | A leader without one store endpoint never resigns | Fixed | [1](h21-leader-without-one-endpoint.md) |
| H22 | A cut between query nodes delays every write | Fixed | [1](h22-cut-between-query-nodes.md) |
| H23 | A hung cache disk delays every write | Fixed | [1](h23-hung-cache-disk.md) |
| H24 | An index restore starves under appends | Fixed | [1](h24-index-restore-under-appends.md) |
| H25 | One unreadable table stops the cleanup and takeover of all | Fixed | [1](h25-one-table-stops-all.md) |
| H26 | A file store without inodes never recovers | Fixed; see H108 | [1](h26-file-store-without-inodes.md) |
| H27 | `verify` waits for workers without the store | Fixed | [1](h27-verify-on-worker-without-store.md) |
| H28 | A node with a slow store finds no leader | Fixed | [1](h28-slow-read-of-the-lease.md) |
| H30 | An invalid Python query waits for an unreachable store | Fixed | [1](h30-invalid-query-waits-for-the-store.md) |
| H31 | Queries of near-duplicates fail during a store outage | Partly fixed | [1](h31-exact-ranking-in-an-outage.md) |
| H32 | A merge with a long task never commits | Fixed | [1](h32-merge-with-a-long-task.md) |
| H33 | Large uncached results block cached queries | Fixed; see also H103 | [1](h33-result-memory-blocked-cached-queries.md), [pool](../memory-pool.md) |
| H34 | A short pause in an outage blocks cached queries | Fixed | [1](h34-pause-during-an-outage.md) |
| H35 | A creation restarts its own wait for a dropped name | Fixed | [1](h35-creation-restarted-its-wait.md) |
| H40 | One damaged listing refuses a healthy table's writes | Fixed | [1](h40-damaged-listing-refuses-writes.md) |
| H41 | The same bug as M17 | Fixed | [1](h41-node-record-of-an-earlier-build.md) |
| H42 | A table that was created again after a lost head refuses writes; an upgrade step repairs it | Intended | [1](h42-table-created-after-a-lost-head.md) |
| H45 | A vector column displaces a returned column from the cache | Fixed | [1](h45-vectors-displace-a-column.md) |
| H46 | Filtered `dot` queries fail during a store outage | Partly fixed | [1](h46-small-products-in-an-outage.md) |
| H47 | Text queries of an old version of format 1 are slow | Open | [1](h47-old-versions-of-format-1.md) |
| H48 | A read of a data file with a wrong layout never returns | Fixed | [1](h48-layout-marks-vectors-as-generic.md) |
| H49 | A former leader's delayed log record replaces a lost one, and a build mixes task outputs | Fixed | [1](h49-delayed-record-replaces-a-lost-fence.md) |
| H50 | One damaged ETag disables a table on a node, or stalls its writes | Fixed | [1](h50-damaged-etag.md) |
| H51 | One damaged status fails a build or a write | Fixed | [1](h51-damaged-status.md), [2](h51-status-that-a-request-cannot-get.md), [3](h51-missing-head.md), [4](h51-applied-write-counted-as-refused.md) |
| H52 | A steady reader of a large response is disconnected as stalled | Fixed | [1](h52-steady-reader-counted-as-stalled.md) |
| H53 | A frequent long folded phrase times out | Fixed | [1](h53-long-folded-phrase.md) |
| H54 | A build refuses an n-gram row that fits its worker | Fixed | [1](h54-fitting-ngram-row-is-refused.md), [2](m11-long-rows-by-real-bytes.md) |
| H55 | A stalled load of long keys delays the commits of other tables | Fixed | [1](h55-one-lock-for-long-keys.md), [pool](../memory-pool.md) |
| H56 | A restarted query node is ready before it has loaded a new table | Fixed | [1](h56-ready-under-an-outdated-assignment.md), [2](../node-health.md) |
| H57 | A pin by a 0.3.0 query node lets cleanup delete a running query's file | Fixed | [1](h57-pin-of-old-node-expires-versions.md) |
| H58 | The repair of an older head fails if the table has an archive | Fixed | [1](h58-older-head-with-a-swept-archive.md) |
| H59 | A damaged object of the archive stops all writes, and has no repair | Fixed | [1](h59-damaged-archive-has-no-repair.md), [2](h59-earlier-record-or-earlier-chunk.md), [3](h59-restore-lists-all-versions.md), [4](../table-repair.md) |
| H65 | One damaged status ends a starting worker | Fixed | [1](h65-damaged-status-ends-a-worker.md) |
| H66 | One damaged ETag ends a starting coordinator | Fixed | [1](h66-damaged-etag-ends-a-coordinator.md) |
| H67 | One node's hung cache disk gives 429 to queries of healthy nodes | Fixed | [1](h67-hung-cache-disk-counts-as-overload.md), [2](../node-health.md) |
| H68 | A repaired table stays damaged | Fixed | [1](h68-hash-of-an-unconfirmed-chunk.md) |
| H69 | A shutdown on a slow store leaves the node's record | Fixed | [1](h69-record-left-at-shutdown.md) |
| H70 | Vector queries with a rare filter time out on a cold node | Fixed | [1](h70-rare-filters-on-a-cold-node.md) |
| H100 | One write makes its whole group commit alone | Fixed | [1](h100-one-write-stalls-its-group.md) |
| H101 | A `replace` with `if_greater` never ends | Fixed | [1](h101-catch-ups-of-a-replace.md) |
| H102 | `auto_index` hangs without workers, and starves builds | Fixed | [1](l112-files-lost-while-a-build-waits.md), [2](h114-merges-starve-builds.md) |
| H103 | One kind of query fails the others | Fixed; in an outage, a query that needs the store waits for its `timeout_ms` by design | [1](h103-waiting-queries-hold-slots.md) |
| H104 | The wait before a commit covers the wrong files | Fixed | [1](h104-commit-waits-for-the-wrong-files.md) |
| H105 | Writes starve behind pins and each other | Fixed | [1](h105-writes-starve.md) |
| H106 | Clients do not leave a paused node | Fixed, except behind a load balancer | [1](h106-clients-and-silent-nodes.md) |
| H107 | Placement unloads what is being queried | Fixed; beside an oversized table, a later one gets only one owner | [1](h107-missing-file-ejects-nodes.md) |
| H108 | A nearly full file store blocks a drop | Fixed | [1](h108-full-file-store.md) |
| H109 | A lasting answer counts as an endless outage | Partly fixed | [1](h109-lasting-answers.md) |
| H110 | A cancelled step leaves things behind | Fixed | [1](h110-steps-leave-things-behind.md) |
| H111 | Key lookups are merged inside commits | Partly fixed | [1](h111-key-lookups-inside-commits.md) |
| H112 | Queries cost time for every row | Partly fixed | [1](h112-tied-text-scores.md), [2](h112-zero-vector.md) |
| H113 | Writes fail or slow a large `replace` | Fixed | [1](h113-replace-at-full-size.md) |
| H114 | Appends and merges stall a build | Fixed | [1](h114-merges-starve-builds.md), [2](h114-model-read-from-one-object.md), [3](h114-quadratic-merges-beside-a-build.md) |
| H115 | Each commit costs a query node time for all files | Fixed | [1](h115-commit-plans-all-files.md) |
| H116 | A new leader reads every version before cleanup | Fixed | [1](h116-new-leader-reads-every-version.md) |
| H117 | A rebuild with appends overloads the tier | Partly fixed | [1](h117-rebuild-unloads-what-queries-need.md), [2](../rebuild-under-load.md) |
| H118 | An ejection overloads the other nodes | Partly fixed | [1](h118-ejection-removes-capacity.md) |
| H119 | A failed log write ends its task | Fixed | [1](h119-failed-log-write.md) |
| H120 | A 400 of the token service fails builds and queries | Fixed | [1](h120-token-service-error.md) |
| H121 | A full store stops the leader and restarted nodes | Partly fixed | [1](h121-full-store.md) |
| H122 | The file store refuses writes after one I/O error | Fixed | [1](h122-file-store-after-an-io-error.md) |
| H123 | An unreadable cache file stops a node's start | Fixed | [1](h123-unreadable-cache-file.md) |
| H124 | The head grows while an append is staged | Fixed | [1](h124-head-grows-while-staged.md) |
| H125 | A rolling restart of many workers fails a build | Fixed | [1](h125-rolling-restart-fails-a-build.md) |
| H126 | Full nodes exchange their only replicas | Fixed | [1](h126-full-nodes-swap-replicas.md) |
| H127 | A slow cache disk of an only owner refuses queries | Fixed | [1](h127-slow-cache-disk.md) |
| H128 | A commit waits for late and repeated filter codes | Fixed | [1](h128-filter-codes-after-the-last-task.md) |
| H130 | The upgrade fails open imports with a decoding error | They fail with their remedy | [1](h130-upgrade-fails-open-imports.md) |
| H131 | `verify` starts over after an outage | Fixed | [1](h131-verify-starts-over.md) |
| H140 | A summary that cannot be stored stops cleanup | Fixed | [1](h140-summary-blocks-cleanup.md) |
| H141 | A query node plans its loads again without end | Fixed | [1](h141-load-plans-alternate.md) |
| H142 | A node that starts beside damaged records stays alone for 90 s | Open | [1](h142-node-beside-damaged-records.md) |
| P1 | Versions never expire | Fixed | [1](p1-auto-index-without-workers.md), [2](p1-expiry-across-leaders.md), [3](p1-lowered-pin-ttl.md), [4](p1-short-terms-and-long-histories.md) |
| P2 | `auto_index` rewrites large files, or unbalances shards | Fixed | [1](p2-auto-index-moves-rows-to-one-shard.md), [2](p2-auto-index-rewrites-large-files.md) |
| P3 | A repeat with the same key gets a conflict | Fixed | [1](p3-python-bytes-of-equal-rows.md), [2](p3-repeats-of-drop-and-aborted-append.md) |
| P4 | A live append is aborted | Fixed | [1](p4-live-append-was-aborted.md), [2](p4-throttled-keep-alive.md) |
| P5 | An added column or index fails a write or a purge | Fixed | [1](p5-column-added-before-the-commit.md), [2](p5-column-added-between-parts.md), [3](p5-purge-after-a-racing-index.md) |
| P6 | No rebuild repairs a key lookup | Fixed | [1](p6-damaged-key-lookup.md) |
| P7 | Valid requests are refused | Fixed | [1](p7-decimal256-comparisons.md), [2](p7-filters-within-the-limits.md), [3](p7-imported-column-of-nulls.md), [4](p7-omitted-columns-count-as-input.md), [5](p7-own-origin-with-tls.md), [6](p7-repeated-key-with-part-of-a-struct.md), [7](p7-typed-nulls.md) |
| P8 | Providers' answers are misread | Partly fixed | [1](p8-conflict-of-plain-put.md), [2](p8-directory-markers.md), [3](p8-expired-sas-token.md), [4](p8-key-with-empty-segment.md), [5](p8-non-ascii-header.md), [6](p8-rewritten-head-on-gcs.md), [7](p8-wrong-token-at-start.md) |
| P9 | Start-up accepts a store that cannot work | Fixed | [1](p9-probe-ignores-results.md), [2](p9-worker-without-write-permission.md) |
| P10 | An exit status, ignored fields, a label, and garbage collection after a fork | Fixed | [1](p10-conflict-hides-invalid-part.md), [2](p10-fork-without-collector.md), [3](p10-label-escaped-twice.md), [4](p10-unknown-column-fields.md) |
| P11 | The first concurrent Python calls raise `AttributeError` | Fixed | [1](p11-partly-imported-pandas.md) |
| P12 | An upsert of a null struct is refused | Fixed | [1](p12-upsert-of-a-null-struct.md) |
| P13 | `to_polars` fails on some offsets and decimals | Fixed | [1](p13-types-that-polars-lacks.md) |
| P14 | A lost old manifest stops expiry | Fixed | [1](p14-lost-manifest-stops-expiry.md) |
| P15 | One table's slow cleanup delays the others' | Fixed | [1](h25-one-table-stops-all.md), [2](p15-many-slow-tables.md) |
| P16 | No rebuild repairs a refine file of a dropped index | Fixed | [1](p16-refine-file-of-dropped-index.md) |
| P17 | `stagedex up` passes a worker's memory variable to the query node | Fixed | [1](p17-memory-variable-of-up.md) |
| P18 | `stagedex-bench operations` fails | Fixed | [1](p18-operations-benchmark.md) |
| P19 | Python refuses a masked scalar | Fixed | [1](p19-masked-scalar.md) |
| P20 | The key of a creation refuses the table's first write | Fixed | [1](p20-key-of-a-creation.md) |
| P21 | The DuckDB example fails on `Float16` and `Decimal256` | Fixed | [1](p21-duckdb-example-types.md) |
| P22 | A late seal refuses later parts | Fixed | [1](p22-late-seal.md) |
| P23 | An index restore accepts a damaged refine file | Fixed | [1](p23-index-restore-of-damaged-refine-file.md) |
| P24 | An update that is keyed by the pandas index is refused | Fixed | [1](p24-update-keyed-by-the-pandas-index.md) |
| P25 | A time below a null struct is refused | Fixed | [1](p25-time-below-a-null-struct.md) |
| P26 | A `memoryview` is refused as a query vector | Fixed | [1](p26-memoryview-as-query-vector.md) |
| P27 | A whole restore accepts a damaged refine file | Fixed | [1](p27-whole-restore-of-damaged-refine-file.md) |
| P28 | A restore accepts a damaged chunk that is cached | Fixed | [1](p28-restore-of-a-cached-damaged-chunk.md) |
| P29 | A result with nanosecond times cannot be written back | Fixed | [1](p29-nanosecond-times-written-back.md) |
| P30 | A JSON result with a large `Float32` cannot be written back | Fixed | [1](p30-large-float32-in-json.md) |
| P31 | Concurrent additions of columns exceed the limits | Fixed | [1](p31-racing-column-additions.md) |
| P32 | `numpy.bool_` is refused as a `?` value | Fixed | [1](p32-numpy-boolean-parameter.md) |
| P33 | A result with a UUID cannot be written back | Fixed | [1](p33-uuid-written-back.md) |
| P34 | Dicts in a frame need all fields, in order | Fixed | [1](p34-dicts-in-frames-by-position.md) |
| P35 | Time, decimal and duration columns refuse strings in dicts | Fixed | [1](p35-strings-in-dicts.md) |
| P36 | A result with a map cannot be written back | Fixed | [1](p36-map-written-back.md) |
| P37 | An offset of over 59 minutes is accepted | Fixed | [1](p37-offset-of-over-59-minutes.md) |
| P38 | `to_pandas` fails for a list of UUIDs | Fixed | [1](p38-list-of-uuids-in-pandas.md) |
| P39 | A polars result with a `Date64` cannot be written back | Fixed | [1](p39-date64-from-polars.md) |
| P40 | An import widens a column that has a text index | Fixed | [1](p40-import-into-text-indexed-dates.md) |
| P41 | A result with a date beyond the year 9999 cannot be converted | Fixed | [1](p41-date-beyond-python.md) |
| P42 | JSON Lines refuse some values of JSON results | Fixed | [1](p42-json-result-written-back.md) |
| P43 | A repeated write of dicts conflicts after its map column is removed | Fixed | [1](p43-repeated-map-write.md) |
| P44 | A nested view type fails with pyarrow 21 | Fixed | [1](p44-nested-view-with-pyarrow-21.md) |
| P45 | A restore that removes an added column fails an open append or import that never had it | Fixed | [1](p45-restore-refuses-rows-without-the-column.md) |
| P50 | A refused creation keeps its idempotency key | Fixed | [1](p50-key-of-a-refused-creation.md) |
| P51 | Empty lists over a sliced array are refused | Fixed | [1](p51-empty-slice-of-list-values.md) |
| P52 | Nested views are sent once for each slice | Fixed | [1](p52-nested-views-are-sent-repeatedly.md) |
| P53 | An upsert that skips all its rows refuses a replacement | Fixed | [1](../history-check-writes.md) |
| P54 | A directory of CSV files with a late text column is refused | Fixed | [1](../input-check.md) |
| P100 | Deleted rows stay beyond their limit | Fixed | [1](p100-deleted-rows-stay.md) |
| P101 | Valid lakehouse tables are refused | Fixed | [1](../lakehouse-metadata.md), [2](p101-valid-tables-are-refused.md) |
| P102 | Valid queries are refused | Partly fixed | [1](p102-valid-queries-are-refused.md) |
| P103 | Ordinary writes are refused | Partly fixed | [1](p103-ordinary-writes-are-refused.md) |
| P104 | The nightly scripts ignore a failed check; documents contradict each other | Fixed | [1](p104-nightly-scripts.md) |
| P105 | A widening breaks a filter on two columns | Fixed | [1](p105-comparison-of-two-columns.md) |
| P106 | A float column refuses decimals with a large scale | Fixed | [1](p106-decimals-with-a-large-scale.md) |
| P107 | A restore of indexes keeps a purged value | Fixed, except for a purge by 0.5.0 | [1](p107-index-restore-after-a-purge.md) |
| P108 | The drop of a later index ends a staged rebuild | Fixed | [1](p108-dropped-adopted-index.md) |
| P109 | A purge ends a staged build of another index | Fixed | [1](p109-purge-ends-a-staged-build.md) |
| P110 | A timestamp fails a staged text index | Partly fixed | [1](p110-staged-text-index-of-nulls.md) |
| P111 | Files must agree on a very large struct | Open | [1](p111-struct-that-exceeds-the-example.md) |
| N6 | A head's impossible counter makes cleanup delete the table | Partly fixed | [1](n6-counters-of-a-head.md) |
| N9 | The leader's heap grows under writes | No bug | [1](n9-growth-under-writes.md) |
| N10 | Idle connections take all descriptors of the file store | Fixed | [1](n10-descriptors-of-the-file-store.md) |
| N11 | The start-up probe misses one coordinator's proxy | Fixed | [1](n11-probe-misses-a-proxy.md) |
| K6 | The loss of a log's last record is not detected | Intended | [1](k6-lost-last-log-record.md) |
| K13 | A failover reaches a partly loaded replica; a slow node keeps its shards | Fixed | [1](k13-failover-to-partly-loaded-replica.md), [2](../node-health.md) |
| K19 | The leader holds a table's whole archive | Open | [1](k19-archive-in-memory.md) |
| K20 | Leader changes and clock steps delay cleanup and alerts | Fixed | [1](k20-timers-across-leaders.md), [2](../table-repair.md) |
| K21 | No tier has served 2 billion rows at 5,000 queries a second | Open | [1](k21-scale-not-reached.md) |
| K22 | Three query tests fail now and then | Fixed | [1](k22-flaky-query-tests.md), [2](k22-shared-block-not-cached.md) |
| K23 | Five tests were loosened after a failure | Partly fixed | [1](k23-loosened-tests.md), [2](k23-review-of-changed-tests.md) |
| K24 | The soak test, the long fuzz runs and the 100,000-seed simulation last ran on format 1 | Partly fixed | [1](k24-long-runs-of-format-1.md), [2](../release-check-0-5.md) |
| K25 | The suite has not run with the clock far ahead | Fixed | [1](k25-clock-far-ahead.md) |
| K26 | A worker's descriptors rose at the end of the soak test | Open | [1](k26-descriptors-in-the-soak-test.md) |
