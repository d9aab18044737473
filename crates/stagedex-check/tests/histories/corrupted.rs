//! Damaged histories of a table without nulls.

use stagedex_check::Promise;
use stagedex_check::history::*;
use stagedex_check::rows::{Filter, Metric, Row, TextColumn};

use crate::fixture::*;

#[test]
fn a_correct_history_passes() {
    assert_eq!(Fixture::new().list_violated_promises(), []);
}

#[test]
fn a_damaged_result_is_caught() {
    type Edit = fn(&mut QueryResult);
    let cases: [(u64, Edit, Promise); 8] = [
        (STRONG_SCAN, |r| r.rows.truncate(25), Promise::ExactRows),
        (STRONG_SCAN, |r| r.rows[1] = r.rows[0], Promise::ExactRows),
        (STRONG_SCAN, |r| r.rows[0].row_id = 0, Promise::ExactRows),
        (STRONG_SCAN, |r| r.rows.swap(0, 1), Promise::Ranking),
        (SEARCH, |r| r.rows.swap(0, 1), Promise::Ranking),
        (SEARCH, |r| r.rows[0].distance = Some(0.0), Promise::Ranking),
        (SEARCH, |r| _ = r.indexes.pop_last(), Promise::AtomicBuild),
        (SEARCH, |r| r.indexes.clear(), Promise::AtomicBuild),
    ];
    for (second, edit, promise) in cases {
        let fixture = Fixture::new().with_result(second, edit);
        assert_eq!(fixture.list_violated_promises(), [promise]);
    }
}

#[test]
fn a_replaced_reply_is_caught() {
    let aborted = create_build("b", BuildState::Aborted, None);
    let expired = create_error(410, "expired");
    let damaged = create_error(503, "damaged_file");
    let unrequested = create_versions(&[(5, "delete"), (6, "append")]);
    let with_orphan = create_objects(&[DATA_PATH, "tables/t/files/00/2-b/shuffle"]);
    let reused_version = create_written(4, 4);
    for (second, reply, promise) in [
        (APPEND_REPEAT, create_written(3, 30), Promise::Idempotency),
        (DELETE, create_written(5, 3), Promise::ExactRows),
        (DELETE, create_written(2, 4), Promise::DurableCommit),
        (DELETE, reused_version, Promise::SingleCommitPerVersion),
        (DELETE, Reply::Lost(String::new()), Promise::Progress),
        (LIST_VERSIONS, unrequested, Promise::SingleCommitPerVersion),
        (GET_BUILD_AGAIN, aborted, Promise::SingleBuildOutcome),
        (SEARCH, create_search_result(1), Promise::Recall),
        (STRONG_SCAN, create_scan_result(4), Promise::Freshness),
        (BOUNDED_SCAN, create_scan_result(4), Promise::Freshness),
        (PINNED_SCAN, create_scan_result(5), Promise::Freshness),
        (STRONG_SCAN, expired, Promise::DocumentedReply),
        (STRONG_SCAN, damaged, Promise::DocumentedReply),
        (VERIFY, create_verification(false), Promise::IntactFiles),
        (LIST_OBJECTS, create_objects(&[]), Promise::IntactFiles),
        (LIST_OBJECTS, with_orphan, Promise::Cleanup),
    ] {
        let fixture = Fixture::new().with_reply(second, reply);
        let promises = fixture.list_violated_promises();
        assert!(promises.contains(&promise), "{promise:?}: {promises:?}");
    }
}

#[test]
fn only_a_fault_of_its_own_node_excuses_a_failed_query() {
    for (node, expected) in [(NODE, &[][..]), ("http://other", &[Promise::Availability])] {
        let mut fixture = Fixture::new().with_reply(STRONG_SCAN, create_error(503, "unavailable"));
        fixture.add_fault(STRONG_SCAN, node);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn a_stale_result_during_a_fault_must_report_its_staleness() {
    for (staleness_ms, expected) in [(2000, &[][..]), (500, &[Promise::Freshness])] {
        let mut fixture = Fixture::new()
            .with_reply(BOUNDED_SCAN, create_scan_result(4))
            .with_result(BOUNDED_SCAN, |result| result.staleness_ms = staleness_ms);
        fixture.add_fault(BOUNDED_SCAN, NODE);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn a_version_expires_only_after_its_pin_and_retention() {
    let violated = &[Promise::PinnedVersion][..];
    for (version, second, expected) in [
        (3, PINNED_SCAN + 9, violated),
        (3, PINNED_SCAN + 11, &[]),
        (2, UPSERT + 4, violated),
        (2, UPSERT + 6, &[]),
        (5, 30, violated),
    ] {
        let mut fixture = Fixture::new();
        let request = create_scan(Consistency::Version(version));
        fixture.add_read(second, request, create_error(410, "expired"));
        let promises = fixture.list_violated_promises();
        assert_eq!(promises, expected, "version {version} at {second} s");
    }
}

#[test]
fn a_racing_build_is_refused_exactly_when_it_shares_an_index() {
    let violated = &[Promise::ConflictRule][..];
    for (name, state, version, expected) in [
        (IndexName::Text, BuildState::Committed, Some(6), violated),
        (IndexName::Text, BuildState::Conflict, None, &[]),
        (IndexName::Scalar, BuildState::Committed, Some(6), &[]),
        (IndexName::Scalar, BuildState::Conflict, None, violated),
    ] {
        let mut fixture = Fixture::new();
        let reply = create_build("racing", state, version);
        fixture.add_keyed(20, 20, Request::StartBuild(vec![name]), reply);
        let promises = fixture.list_violated_promises();
        assert_eq!(promises, expected, "{name:?} {state:?}");
    }
}

/// Returns the rows of version 5 that contain [`WORD`], ranked by BM25 over `statistics_rows`.
fn rank_by_title(statistics_rows: &[Row]) -> Vec<Hit> {
    rank_by_text(list_hits(5), statistics_rows, &[TextColumn::Title])
}

/// Fuses the exact rankings of version 5 by reciprocal rank.
fn rank_by_fusion(rank_offset: f32) -> Vec<Hit> {
    let text_hits = rank_by_title(&list_rows(5));
    let mut hits = list_hits(5);
    hits.sort_by(|left, right| left.distance.partial_cmp(&right.distance).unwrap());
    for (vector_index, hit) in hits.iter_mut().enumerate() {
        let text_index = text_hits.iter().position(|other| other.id == hit.id);
        let indexes = text_index.into_iter().chain([vector_index]);
        hit.score = Some(
            indexes
                .map(|index| 1.0 / (rank_offset + 1.0 + index as f32))
                .sum(),
        );
    }
    sort_by_score(hits)
}

fn check_text_result(vector: Option<Vec<f32>>, hits: &[Hit]) -> Vec<Promise> {
    let query = Query {
        vector,
        words: Some(vec![WORD]),
        limit: hits.len(),
        ..Query::default()
    };
    let mut fixture = Fixture::new();
    fixture.add_read(20, Request::Query(query), create_result(5, hits.to_vec()));
    fixture.list_violated_promises()
}

#[test]
fn text_scores_use_the_statistics_of_the_whole_version() {
    let violated = &[Promise::TextScores][..];
    let live_rows = list_rows(5);
    let best_hits = rank_by_title(&live_rows);
    let foreign_rows = [&live_rows[..], &[best_hits[0].get_row(); 26]].concat();
    for (hits, expected) in [
        (&best_hits[..3], &[][..]),
        (&rank_by_title(&list_rows(4))[..3], violated),
        (&rank_by_title(&foreign_rows)[..3], violated),
        (&best_hits[best_hits.len() - 1..], violated),
    ] {
        assert_eq!(check_text_result(None, hits), expected, "{hits:?}");
    }
}

#[test]
fn fused_scores_use_a_rank_offset_of_60() {
    for (rank_offset, expected) in [(60.0, &[][..]), (59.0, &[Promise::FusedScores])] {
        let hits = rank_by_fusion(rank_offset);
        assert_eq!(
            check_text_result(Some(QUERY_VECTOR.to_vec()), &hits),
            expected
        );
    }
}

#[test]
fn distances_follow_the_metric_of_the_index() {
    let metrics = [Metric::L2, Metric::Cosine, Metric::Dot];
    for index_metric in metrics {
        for result_metric in metrics {
            let mut hits = list_hits(5);
            for hit in &mut hits {
                let content = hit.get_row().generate_content();
                hit.distance = Some(
                    content
                        .compute_distance(&QUERY_VECTOR, result_metric)
                        .into(),
                );
            }
            hits.sort_by(|left, right| left.distance.partial_cmp(&right.distance).unwrap());
            let reply = create_result(5, hits.into_iter().take(10));
            let mut fixture = Fixture::new().with_reply(SEARCH, reply);
            fixture.0.metric = index_metric;
            let expected =
                Vec::from_iter((index_metric != result_metric).then_some(Promise::Ranking));
            assert_eq!(fixture.list_violated_promises(), expected);
        }
    }
}

#[test]
fn a_string_key_is_parsed_only_in_its_original_form() {
    let parse_key = |key: &str| {
        let hit = serde_json::json!({"id": key, "row_id": 0});
        serde_json::from_value::<Hit>(hit).ok().map(|hit| hit.id)
    };
    assert_eq!(parse_key("w1 é00000000000000000007"), Some(7));
    assert_eq!(parse_key("w1 e00000000000000000007"), None);
}

#[test]
fn imported_rows_appear_exactly_when_the_import_commits() {
    let violated = &[Promise::ExactRows][..];
    for (committed_version, has_imported_row, expected) in [
        (Some(6), true, &[][..]),
        (Some(6), false, violated),
        (None, true, violated),
        (None, false, &[]),
    ] {
        let hit = Hit {
            id: 50,
            row_id: 50,
            distance: None,
            score: None,
        };
        let request = Request::StartImport {
            source: String::new(),
            rows: vec![hit.get_row()],
        };
        let state = committed_version.map_or(BuildState::Aborted, |_| BuildState::Committed);
        let reply = create_build("import", state, committed_version);
        let mut fixture = Fixture::new();
        fixture.add_keyed(20, 20, request, reply.clone());
        fixture.add_read(21, Request::AbortBuild("import".to_owned()), reply);
        let hits = list_hits(5)
            .into_iter()
            .chain(has_imported_row.then_some(hit));
        let reply = create_result(committed_version.unwrap_or(5), hits);
        fixture.add_read(22, create_scan(Consistency::Strong), reply);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn a_dropped_table_is_not_found_and_its_files_are_deleted() {
    let not_found = create_error(404, "not_found");
    for (read_second, reply, paths, expected) in [
        (71, not_found.clone(), &[][..], &[][..]),
        (71, create_scan_result(5), &[], &[Promise::DroppedTable]),
        (69, not_found.clone(), &[], &[Promise::DocumentedReply]),
        (71, not_found, &[DATA_PATH], &[Promise::Cleanup]),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_keyed(70, 70, Request::DropTable, Reply::Dropped);
        fixture.add_read(read_second, create_scan(Consistency::Strong), reply);
        fixture.add_read(100, Request::ListObjects, create_objects(paths));
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn only_a_truthfully_stale_result_may_be_of_a_dropped_table() {
    for (staleness_ms, has_fault, is_permitted) in [
        (2500, true, true),
        (1500, true, false),
        (2500, false, false),
    ] {
        let mut fixture = Fixture::new();
        let table = Table {
            version: 1,
            row_count: 0,
            indexes: Vec::new(),
        };
        fixture.add_keyed(0, 0, Request::CreateTable, Reply::Table(table));
        let mut reply = create_scan_result(5);
        if let Reply::Rows(result) = &mut reply {
            result.staleness_ms = staleness_ms;
        }
        fixture.add_read(2, create_scan(Consistency::Bounded), reply);
        if has_fault {
            fixture.add_fault(2, NODE);
        }
        assert_eq!(fixture.list_violated_promises().is_empty(), is_permitted);
    }
}

#[test]
fn metadata_beyond_the_archive_is_garbage() {
    for (object_count, expected) in [(4, &[][..]), (5, &[Promise::Cleanup])] {
        let paths = (0..object_count).map(|index| format!("tables/t/metadata/{index}-a"));
        let reply = Reply::Objects(paths.chain([DATA_PATH.to_owned()]).collect());
        let fixture = Fixture::new().with_reply(LIST_OBJECTS, reply);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn a_warm_node_serves_bounded_queries_early_in_a_store_outage() {
    for (outage_second, query_second, consistency, expected) in [
        (
            30,
            33,
            Consistency::Bounded,
            &[Promise::OutageAvailability][..],
        ),
        (30, 35, Consistency::Bounded, &[]),
        (30, 33, Consistency::Strong, &[]),
        (15, 18, Consistency::Bounded, &[]),
    ] {
        let mut fixture = Fixture::new();
        let outage = fixture.add_fault(outage_second, NODE);
        (outage.end, outage.is_store_outage) = (outage.start + 8000, true);
        fixture.add_read(
            query_second,
            create_scan(consistency),
            create_error(503, "unavailable"),
        );
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn no_result_is_older_than_half_of_the_pin_ttl() {
    let staleness_ms = TIMERS.pin_ttl_ms / 2 + 100;
    let fixture =
        Fixture::new().with_result(BOUNDED_SCAN, |result| result.staleness_ms = staleness_ms);
    assert_eq!(fixture.list_violated_promises(), [Promise::Freshness]);
}

#[test]
fn a_full_store_excuses_only_queries_for_a_given_version() {
    for (second, expected) in [
        (PINNED_SCAN, &[][..]),
        (STRONG_SCAN, &[Promise::Availability]),
    ] {
        let mut fixture = Fixture::new().with_reply(second, create_error(503, "unavailable"));
        fixture
            .add_fault(second, "http://other")
            .blocks_store_writes = true;
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn a_write_without_permission_is_refused_with_the_status_of_its_credential() {
    let violated = &[Promise::Authorization][..];
    for (credential, reply, expected) in [
        (
            Credential::Missing,
            create_error(401, "unauthorized"),
            &[][..],
        ),
        (Credential::ReadOnly, create_error(403, "forbidden"), &[]),
        (
            Credential::Unknown,
            create_error(403, "forbidden"),
            violated,
        ),
        (Credential::ReadOnly, create_written(6, 26), violated),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_read(20, Request::DeleteWithoutPermission(credential), reply);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn only_a_store_fault_excuses_staleness_after_its_end() {
    let (start, end) = (BOUNDED_SCAN * 1000, BOUNDED_SCAN * 1000 + 10);
    let stale_result = || {
        Fixture::new()
            .with_reply(BOUNDED_SCAN, create_scan_result(4))
            .with_result(BOUNDED_SCAN, |result| result.staleness_ms = 2000)
    };
    let failure = || Fixture::new().with_reply(BOUNDED_SCAN, Reply::Lost(String::new()));
    for (interval, overlaps_recovery, overlaps_fault) in [
        ((start - 1500, start - 1001), false, false),
        ((start - 1500, start - 1000), true, false),
        ((start - 500, start - 1), true, false),
        ((start - 500, start), true, true),
        ((end, end + 500), true, true),
        ((end + 1, end + 500), false, false),
    ] {
        // The flags are `is_store_outage` and `blocks_store_access`. A pause has neither.
        for (mut fixture, flags, promise, is_excused) in [
            (
                stale_result(),
                (false, false),
                Promise::Freshness,
                overlaps_fault,
            ),
            (
                stale_result(),
                (true, false),
                Promise::Freshness,
                overlaps_recovery,
            ),
            (
                stale_result(),
                (false, true),
                Promise::Freshness,
                overlaps_recovery,
            ),
            (
                failure(),
                (false, false),
                Promise::Availability,
                overlaps_fault,
            ),
            (
                failure(),
                (false, true),
                Promise::Availability,
                overlaps_fault,
            ),
        ] {
            let fault = fixture.add_fault(0, NODE);
            (fault.start, fault.end) = interval;
            (fault.is_store_outage, fault.blocks_store_access) = flags;
            let expected = Vec::from_iter((!is_excused).then_some(promise));
            assert_eq!(fixture.list_violated_promises(), expected, "{interval:?}");
        }
    }
}

#[test]
fn only_a_connection_that_a_fault_of_its_node_dropped_may_be_reset() {
    let violated = &[Promise::Availability][..];
    let served = create_scan_result(5);
    for (node, drops_connections, last_use_second, reply, expected) in [
        (NODE, true, 19, &served, &[][..]),
        (NODE, true, 19, &Reply::Lost(String::new()), violated),
        (NODE, true, 21, &served, violated),
        (NODE, false, 19, &served, violated),
        ("http://other", true, 19, &served, violated),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_fault(20, node).drops_connections = drops_connections;
        let last_use = last_use_second * 1000;
        let exchange = fixture.add_read(22, create_scan(Consistency::Strong), reply.clone());
        exchange.reset = Some(ConnectionReset { last_use });
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn an_outage_that_is_recorded_for_each_node_is_one_outage() {
    let mut fixture = Fixture::new();
    for node in [NODE, "http://other"] {
        fixture.add_fault(30, node).is_store_outage = true;
    }
    let reply = create_error(503, "unavailable");
    fixture.add_read(30, create_scan(Consistency::Bounded), reply);
    let promises = fixture.list_violated_promises();
    assert_eq!(promises, [Promise::OutageAvailability]);
}

#[test]
fn a_healthy_query_node_is_fresh_while_another_is_impaired() {
    for (is_query_node, expected) in [(false, &[][..]), (true, &[Promise::Freshness])] {
        let mut fixture = Fixture::new()
            .with_reply(BOUNDED_SCAN, create_scan_result(4))
            .with_result(BOUNDED_SCAN, |result| result.staleness_ms = 2000);
        let fault = fixture.add_fault(BOUNDED_SCAN, "http://other");
        fault.healthy_query_nodes = Vec::from_iter(is_query_node.then(|| NODE.to_owned()));
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn a_change_of_indexes_must_take_effect_and_keep_the_rows() {
    for (write, index_count) in [
        (Write::DropIndex(IndexName::Text), 1),
        (Write::RestoreIndexes(2), 0),
    ] {
        for (row_version, actual_index_count, expected) in [
            (5, index_count, &[][..]),
            (5, 2, &[Promise::AtomicBuild]),
            (2, index_count, &[Promise::ExactRows]),
        ] {
            let (mut fixture, second) = (Fixture::new(), LIST_OBJECTS + 1);
            let written = Reply::Written(Written {
                version: 6,
                row_count: None,
                sequence: 0,
                undoing_version: None,
            });
            fixture.add_keyed(second, second, Request::Write(write.clone()), written);
            let result = create_result(6, list_hits(row_version));
            fixture.add_read(second + 1, create_scan(Consistency::Strong), result);
            let fixture = fixture.with_result(second + 1, |result| {
                result.indexes = result
                    .indexes
                    .clone()
                    .into_iter()
                    .take(actual_index_count)
                    .collect();
            });
            assert_eq!(fixture.list_violated_promises(), expected);
        }
    }
}

#[test]
fn repeat_must_be_refused_exactly_if_its_write_is_undone() {
    for (source, undoing_version, expected) in [
        (5, Some(7), &[][..]),
        (5, None, &[Promise::Idempotency]),
        (6, None, &[]),
        (6, Some(7), &[Promise::Idempotency]),
    ] {
        let (mut fixture, second) = (Fixture::new(), LIST_OBJECTS + 1);
        let append = Request::Write(Write::Append(vec![Row { id: 90, row_id: 90 }]));
        fixture.add_keyed(second, second, append.clone(), create_written(6, 1));
        let restore = Request::Write(Write::Restore(source));
        fixture.add_keyed(second + 1, second + 1, restore, create_written(7, 0));
        let written = Written {
            version: 6,
            row_count: Some(1),
            sequence: 0,
            undoing_version,
        };
        fixture.add_keyed(second + 2, second, append, Reply::Written(written));
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn writes_of_one_version_take_effect_in_the_order_of_sequence() {
    let gap_or_duplicate = &[Promise::SingleCommitPerVersion][..];
    for (sequences, operation, expected) in [
        ([0, 1], "write", &[][..]),
        ([1, 0], "write", &[Promise::ExactRows]),
        ([0, 2], "write", gap_or_duplicate),
        ([0, 0], "write", gap_or_duplicate),
        ([0, 1], "append", gap_or_duplicate),
    ] {
        let (mut fixture, second) = (Fixture::new(), LIST_OBJECTS + 1);
        let writes = [
            Write::Append(vec![Row { id: 90, row_id: 90 }]),
            Write::Delete(Filter::KeyRange(90, 91)),
        ];
        for ((key, write), sequence) in (second..).zip(writes).zip(sequences) {
            let written = Written {
                version: 6,
                row_count: Some(1),
                sequence,
                undoing_version: None,
            };
            fixture.add_keyed(second, key, Request::Write(write), Reply::Written(written));
        }
        fixture.add_read(
            second + 1,
            Request::ListVersions,
            create_versions(&[(6, operation)]),
        );
        assert_eq!(fixture.list_violated_promises(), expected, "{sequences:?}");
    }
}

#[test]
fn if_greater_skips_a_row_unless_it_exceeds_the_stored_one() {
    for (row_id, row_count, is_valid) in
        [(91, 1, true), (91, 0, false), (89, 0, true), (89, 1, false)]
    {
        let (mut fixture, second) = (Fixture::new(), LIST_OBJECTS + 1);
        let append = Request::Write(Write::Append(vec![Row { id: 90, row_id: 90 }]));
        fixture.add_keyed(second, second, append, create_written(6, 1));
        let upsert = Request::Write(Write::UpsertIfGreater(vec![Row { id: 90, row_id }]));
        fixture.add_keyed(second + 1, second + 1, upsert, create_written(7, row_count));
        let expected = Vec::from_iter((!is_valid).then_some(Promise::ExactRows));
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn repeated_submission_must_be_refused_exactly_if_its_build_is_undone() {
    let violation = &[Promise::Idempotency][..];
    for (restore, undoing_version, expected) in [
        (Write::Restore(3), Some(6), &[][..]),
        (Write::Restore(3), None, violation),
        (Write::RestoreIndexes(3), Some(6), &[]),
        (Write::RestoreIndexes(3), None, violation),
        (Write::Restore(4), None, &[]),
        (Write::Restore(4), Some(6), violation),
    ] {
        let (mut fixture, second) = (Fixture::new(), LIST_OBJECTS + 1);
        fixture.add_keyed(
            second,
            second,
            Request::Write(restore),
            create_written(6, 0),
        );
        let mut reply = create_build("b", BuildState::Committed, Some(4));
        if let Reply::Build(build) = &mut reply {
            build.undoing_version = undoing_version;
        }
        let request = Request::StartBuild(vec![IndexName::Vector, IndexName::Text]);
        fixture.add_keyed(second + 1, START_BUILD, request, reply);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}
