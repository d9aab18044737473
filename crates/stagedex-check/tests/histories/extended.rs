//! Damaged histories with nulls, returned columns, bursts and damaged files.

use stagedex_check::Promise;
use stagedex_check::history::*;
use stagedex_check::rows::{EXTENDED_FLAG, Filter, Metric, Row, TextColumn};

use crate::fixture::*;

/// The keys follow those of the fixture's rows, which version 6 deletes.
fn list_extended_rows() -> Vec<Row> {
    let create_row = |id| Row {
        id,
        row_id: EXTENDED_FLAG + id,
    };
    (200..260).map(create_row).collect()
}

fn create_hit(row: Row) -> Hit {
    Hit {
        id: row.id,
        row_id: row.row_id,
        distance: Some(
            row.generate_content()
                .compute_distance(&QUERY_VECTOR, Metric::L2)
                .into(),
        ),
        score: None,
    }
}

/// Checks `query` on version 8, which has only the extended rows, and indexes built from them.
fn check_result(query: Query, hits: &[Hit], edit: impl Fn(&mut QueryResult)) -> Vec<Promise> {
    let mut fixture = Fixture::new();
    let delete = Request::Write(Write::Delete(Filter::All));
    fixture.add_keyed(20, 20, delete, create_written(6, 26));
    let append = Request::Write(Write::Append(list_extended_rows()));
    fixture.add_keyed(21, 21, append, create_written(7, 60));
    let build = Reply::Build(Build {
        build_id: "c".to_owned(),
        state: BuildState::Committed,
        base_version: 7,
        committed_version: Some(8),
        error: None,
        undoing_version: None,
    });
    fixture.add_keyed(22, 22, Request::StartBuild(vec![IndexName::Text]), build);
    let query = Query {
        limit: 100,
        ..query
    };
    fixture.add_read(23, Request::Query(query), create_result(8, hits.to_vec()));
    let fixture = fixture.with_result(23, |result| {
        result.indexes.insert(IndexName::Text, "c".to_owned());
        edit(result);
    });
    fixture.list_violated_promises()
}

#[test]
fn a_null_is_neither_a_vector_hit_nor_a_match_of_a_negated_filter() {
    let search = Query {
        vector: Some(QUERY_VECTOR.to_vec()),
        ..Query::default()
    };
    let scan = Query {
        filter: Some(Filter::OtherCategory(99)),
        ..Query::default()
    };
    type IsPresent = fn(Row) -> bool;
    let cases: [(_, IsPresent); 2] = [
        (search, Row::has_vector),
        (scan, |row| row.get_category().is_some()),
    ];
    for (query, is_present) in cases {
        let mut hits: Vec<_> = list_extended_rows().into_iter().map(create_hit).collect();
        if query.vector.is_some() {
            hits.sort_by(|left, right| left.distance.partial_cmp(&right.distance).unwrap());
        }
        let promises = check_result(query.clone(), &hits, |_| {});
        assert_eq!(promises, [Promise::ExactRows]);
        hits.retain(|hit| is_present(hit.get_row()));
        assert_eq!(check_result(query, &hits, |_| {}), []);
    }
}

#[test]
fn returned_columns_have_the_written_values() {
    let violated = &[Promise::ColumnValues][..];
    type Edit = fn(&mut QueryResult);
    let cases: [(Edit, _); 4] = [
        (|_| {}, &[][..]),
        (|result| result.columns.swap(0, 1), violated),
        (|result| result.columns[0].price = Some(-1.0), violated),
        (|result| result.columns.clear(), violated),
    ];
    let rows = list_extended_rows();
    let hits: Vec<_> = rows.iter().copied().map(create_hit).collect();
    for (edit, expected) in cases {
        let query = Query {
            returns_all_columns: true,
            ..Query::default()
        };
        let promises = check_result(query, &hits, |result| {
            result.columns = rows.iter().map(|row| row.generate_columns()).collect();
            edit(result);
        });
        assert_eq!(promises, expected);
    }
}

#[test]
fn text_scores_are_summed_over_the_selected_columns() {
    let rows = list_extended_rows();
    let both_columns = &[TextColumn::Title, TextColumn::Body][..];
    for (text_column, scored_columns, is_correct) in [
        (None, both_columns, true),
        (None, &[TextColumn::Body], false),
        (Some(TextColumn::Body), &[TextColumn::Body], true),
        (Some(TextColumn::Body), both_columns, false),
    ] {
        let hits = rows.iter().copied().map(create_hit).collect();
        let hits = rank_by_text(hits, &rows, scored_columns);
        let query = Query {
            words: Some(vec![WORD]),
            text_column,
            ..Query::default()
        };
        assert_eq!(check_result(query, &hits, |_| {}).is_empty(), is_correct);
    }
}

#[test]
fn a_burst_excuses_only_429() {
    let violated = &[Promise::Availability][..];
    for (is_overload, reply, expected) in [
        (true, create_error(429, "overloaded"), &[][..]),
        (true, create_error(503, "unavailable"), violated),
        (false, create_error(429, "overloaded"), violated),
    ] {
        let mut fixture = Fixture::new().with_reply(STRONG_SCAN, reply);
        fixture.add_fault(STRONG_SCAN, "http://other").is_overload = is_overload;
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn an_append_that_gets_429_has_no_effect() {
    for (is_visible, expected) in [(false, &[][..]), (true, &[Promise::ExactRows])] {
        let (mut fixture, row) = (Fixture::new(), list_extended_rows()[0]);
        let append = Request::Write(Write::Append(vec![row]));
        fixture.add_keyed(20, 20, append, create_error(429, "overloaded"));
        fixture.add_fault(20, "http://other").is_overload = true;
        let hits = list_hits(5).into_iter();
        let reply = create_result(6, hits.chain(is_visible.then(|| create_hit(row))));
        fixture.add_read(21, create_scan(Consistency::Strong), reply);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn a_healthy_node_verifies_a_given_version() {
    let mut fixture = Fixture::new();
    fixture.add_read(
        20,
        Request::VerifyVersion(5),
        create_error(503, "unavailable"),
    );
    assert_eq!(fixture.list_violated_promises(), [Promise::Availability]);
}

#[test]
fn exactly_a_damaged_file_is_reported_and_only_until_its_repair() {
    let create_damage_error = |path: &str| Reply::Error {
        status: 503,
        error: ApiError {
            code: "damaged_file".to_owned(),
            message: format!("file {path} is damaged"),
            retryable: false,
        },
    };
    let create_failed_verification = |path: &str| {
        Reply::Verified(Verification {
            ok: false,
            version: 5,
            errors: vec![format!("file {path} is damaged").into()],
        })
    };
    let (scan, verify) = (
        create_scan(Consistency::Strong),
        Request::VerifyDamage(DATA_PATH.to_owned()),
    );
    let (undocumented, misreported) = (Some(Promise::DocumentedReply), Some(Promise::IntactFiles));
    for (second, request, reply, expected) in [
        (20, &scan, create_damage_error(DATA_PATH), None),
        (20, &scan, create_damage_error("other"), undocumented),
        (21, &scan, create_damage_error(DATA_PATH), undocumented),
        (20, &verify, create_failed_verification(DATA_PATH), None),
        (
            20,
            &verify,
            create_failed_verification("other"),
            misreported,
        ),
        (20, &verify, create_verification(true), misreported),
        (
            21,
            &Request::Verify,
            create_failed_verification(DATA_PATH),
            misreported,
        ),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_fault(20, "http://other").damaged_path = Some(DATA_PATH.to_owned());
        fixture.add_read(second, request.clone(), reply);
        assert_eq!(fixture.list_violated_promises(), Vec::from_iter(expected));
    }
}

#[test]
fn a_purge_must_erase_the_rows_that_were_deleted_before_it() {
    // Version 5 is the last that deletes rows.
    for (base_version, has_deletions, expected) in [
        (5, false, &[][..]),
        (4, true, &[]),
        (5, true, &[Promise::Erasure]),
    ] {
        let mut fixture = Fixture::new();
        let build = Reply::Build(Build {
            build_id: "c".to_owned(),
            state: BuildState::Committed,
            base_version,
            committed_version: Some(6),
            error: None,
            undoing_version: None,
        });
        fixture.add_keyed(1000, 1000, Request::StartPurge, build);
        let files = vec![File {
            path: DATA_PATH.to_owned(),
            deletion_path: has_deletions.then(|| "deletions".to_owned()),
        }];
        fixture.add_read(
            1001,
            Request::ListFiles,
            Reply::Files(Files { version: 6, files }),
        );
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}
