//! Histories in which a replacement is staged, queried and published.

use stagedex_check::Promise;
use stagedex_check::history::*;
use stagedex_check::rows::{Filter, Row};

use crate::fixture::*;

const START_REPLACEMENT: u64 = 20;
const STAGED_SCAN: u64 = 21;
const SCAN_WHILE_STAGED: u64 = 22;
const PUBLISH: u64 = 23;
const GET_REPLACEMENT: u64 = 24;
const LATE_STAGED_SCAN: u64 = 25;
const SCAN_AFTER_COMMIT: u64 = 26;
const NEW_ROW: Row = Row { id: 7, row_id: 200 };

fn create_replacement(state: BuildState, base_version: u64) -> Reply {
    Reply::Build(Build {
        build_id: "r".to_owned(),
        state,
        base_version,
        committed_version: (state == BuildState::Committed).then_some(6),
        error: None,
        undoing_version: None,
    })
}

fn create_replaced_result(version: u64) -> Reply {
    let hit = Hit {
        id: NEW_ROW.id,
        row_id: NEW_ROW.row_id,
        distance: None,
        score: None,
    };
    let mut reply = create_result(version, [hit]);
    if let Reply::Rows(result) = &mut reply {
        result
            .indexes
            .values_mut()
            .for_each(|build_id| *build_id = "r".to_owned());
    }
    reply
}

/// Version 6 replaces all rows with [`NEW_ROW`].
fn create_fixture(base_version: u64) -> Fixture {
    let mut fixture = Fixture::new();
    fixture
        .0
        .exchanges
        .retain(|it| it.start < LIST_FILES * 1000);
    let start = Request::StartReplacement {
        source: String::new(),
        rows: vec![NEW_ROW],
        is_staged: true,
        since_version: base_version,
    };
    let create_reply = |state| create_replacement(state, base_version);
    fixture.add_keyed(
        START_REPLACEMENT,
        START_REPLACEMENT,
        start,
        create_reply(BuildState::Staged),
    );
    let staged_scan = Request::Query(Query {
        filter: Some(Filter::All),
        limit: 100,
        staged_build: Some("r".to_owned()),
        ..Query::default()
    });
    let scan = create_scan(Consistency::Strong);
    for (second, request, reply) in [
        (STAGED_SCAN, staged_scan.clone(), create_replaced_result(5)),
        (SCAN_WHILE_STAGED, scan.clone(), create_scan_result(5)),
        (
            PUBLISH,
            Request::PublishBuild("r".to_owned()),
            create_reply(BuildState::Running),
        ),
        (
            GET_REPLACEMENT,
            Request::GetBuild("r".to_owned()),
            create_reply(BuildState::Committed),
        ),
        (LATE_STAGED_SCAN, staged_scan, create_error(409, "conflict")),
        (SCAN_AFTER_COMMIT, scan, create_replaced_result(6)),
    ] {
        fixture.add_read(second, request, reply);
    }
    fixture
}

#[test]
fn published_replacement_passes() {
    assert_eq!(create_fixture(5).list_violated_promises(), []);
}

#[test]
fn commit_without_publication_is_detected() {
    let mut fixture = create_fixture(5);
    fixture
        .0
        .exchanges
        .retain(|it| ![PUBLISH, LATE_STAGED_SCAN].contains(&(it.start / 1000)));
    assert_eq!(fixture.list_violated_promises(), [Promise::Publication]);
}

#[test]
fn reply_that_contradicts_build_state_is_detected() {
    for (second, reply) in [
        (STAGED_SCAN, create_error(409, "conflict")),
        (PUBLISH, create_error(409, "conflict")),
        (LATE_STAGED_SCAN, create_replaced_result(6)),
    ] {
        let promises = create_fixture(5)
            .with_reply(second, reply)
            .list_violated_promises();
        assert_eq!(promises, [Promise::Publication], "at {second} s");
    }
}

#[test]
fn rows_from_other_side_of_replacement_are_detected() {
    for (second, hits) in [
        (STAGED_SCAN, list_hits(5)),
        (SCAN_WHILE_STAGED, Vec::new()),
        (SCAN_AFTER_COMMIT, list_hits(5)),
    ] {
        let fixture = create_fixture(5).with_result(second, |result| result.rows.clone_from(&hits));
        assert_ne!(fixture.list_violated_promises(), [], "at {second} s");
    }
}

#[test]
fn replacement_that_undoes_write_is_detected() {
    assert!(
        create_fixture(4)
            .list_violated_promises()
            .contains(&Promise::ConflictRule)
    );
}
