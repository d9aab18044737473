//! A correct history passes, and each kind of damage to it violates the expected promise.

use stagedex_check::history::*;
use stagedex_check::rows::{DIMENSION, Filter, Row};
use stagedex_check::{Promise, check_history};

const NODE: &str = "http://node";
const ORIGIN: [f32; DIMENSION] = [0.0; DIMENSION];
const UPSERTED_ROW: Row = Row { id: 0, row_id: 100 };
const DATA_PATH: &str = "tables/t/files/00/1-a/data";
const TIMERS: Timers = Timers {
    pin_ttl_ms: 10_000,
    cleanup_interval_ms: 1000,
    orphan_timeout_ms: 3000,
    version_retention_ms: 5000,
};

// Each exchange of the correct history is identified by its start, in seconds.
const APPEND: u64 = 1;
const APPEND_REPEAT: u64 = 2;
const START_BUILD: u64 = 3;
const UPSERT: u64 = 4;
const GET_BUILD: u64 = 5;
const DELETE: u64 = 6;
const STRONG_SCAN: u64 = 7;
const BOUNDED_SCAN: u64 = 8;
const SEARCH: u64 = 9;
const PINNED_SCAN: u64 = 10;
const GET_BUILD_AGAIN: u64 = 11;
const VERIFY: u64 = 12;
const LIST_VERSIONS: u64 = 13;
const LIST_FILES: u64 = 59;
const LIST_OBJECTS: u64 = 60;

/// Version 2 appends 30 rows, 3 upserts key 0, 4 is a build, and 5 deletes keys 1 to 4.
fn list_rows(version: u64) -> Vec<Row> {
    let mut rows: Vec<_> = (0..30).map(|id| Row { id, row_id: id }).collect();
    if version >= 3 {
        rows[0] = UPSERTED_ROW;
    }
    rows.retain(|row| version < 5 || !(1..=4).contains(&row.id));
    rows
}

fn create_result(version: u64, rows: impl IntoIterator<Item = Hit>) -> Reply {
    let names = [IndexName::Vector, IndexName::Text].into_iter();
    let indexes = names.map(|name| (name, "b".to_owned()));
    Reply::Rows(QueryResult {
        version,
        indexes: indexes.filter(|_| version >= 4).collect(),
        staleness_ms: 0,
        flat_scan_row_count: 0,
        rows: rows.into_iter().collect(),
    })
}

fn list_hits(version: u64) -> Vec<Hit> {
    let create_hit = |row: Row| Hit {
        id: row.id,
        row_id: row.row_id,
        distance: Some(row.generate_content().compute_distance(&ORIGIN)),
        score: None,
    };
    list_rows(version).into_iter().map(create_hit).collect()
}

fn create_scan_result(version: u64) -> Reply {
    create_result(version, list_hits(version))
}

fn create_search_result(skipped_count: usize) -> Reply {
    let mut hits = list_hits(5);
    hits.sort_by(|left, right| left.distance.partial_cmp(&right.distance).unwrap());
    create_result(5, hits.into_iter().skip(skipped_count).take(10))
}

fn create_scan(consistency: Consistency) -> Request {
    Request::Query(Query {
        filter: Some(Filter::All),
        limit: 100,
        consistency,
        ..Query::default()
    })
}

fn create_written(version: u64, row_count: usize) -> Reply {
    let row_count = Some(row_count);
    Reply::Written(Written { version, row_count })
}

fn create_build(build_id: &str, state: BuildState, committed_version: Option<u64>) -> Reply {
    Reply::Build(Build {
        build_id: build_id.to_owned(),
        state,
        base_version: 2,
        committed_version,
        error: None,
    })
}

fn create_error(status: u16, code: &str) -> Reply {
    let error = ApiError {
        code: code.to_owned(),
        message: String::new(),
        retryable: code == "unavailable",
    };
    Reply::Error { status, error }
}

fn create_versions(entries: &[(u64, &str)]) -> Reply {
    let create_entry = |&(version, operation): &(u64, &str)| VersionEntry {
        version,
        operation: operation.to_owned(),
        build_id: None,
    };
    Reply::Versions(entries.iter().map(create_entry).collect())
}

fn create_verification(ok: bool) -> Reply {
    Reply::Verified(Verification {
        ok,
        version: 5,
        errors: Vec::new(),
    })
}

fn create_objects(paths: &[&str]) -> Reply {
    Reply::Objects(paths.iter().map(|&path| path.to_owned()).collect())
}

struct Fixture(History);

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self(History {
            timers: TIMERS,
            ..History::default()
        });
        let append = Request::Write(Write::Append(list_rows(2)));
        fixture.add_keyed(APPEND, APPEND, append.clone(), create_written(2, 30));
        fixture.add_keyed(APPEND_REPEAT, APPEND, append, create_written(2, 30));
        let build = Request::StartBuild(vec![IndexName::Vector, IndexName::Text]);
        let running = create_build("b", BuildState::Running, None);
        fixture.add_keyed(START_BUILD, START_BUILD, build, running);
        let upsert = Request::Write(Write::Upsert(vec![UPSERTED_ROW]));
        fixture.add_keyed(UPSERT, UPSERT, upsert, create_written(3, 1));
        let delete = Request::Write(Write::Delete(Filter::KeyRange(1, 4)));
        fixture.add_keyed(DELETE, DELETE, delete, create_written(5, 4));
        for second in [GET_BUILD, GET_BUILD_AGAIN] {
            let committed = create_build("b", BuildState::Committed, Some(4));
            fixture.add_read(second, Request::GetBuild("b".to_owned()), committed);
        }
        for (second, consistency, version) in [
            (STRONG_SCAN, Consistency::Strong, 5),
            (BOUNDED_SCAN, Consistency::Bounded, 5),
            (PINNED_SCAN, Consistency::Version(3), 3),
        ] {
            let reply = create_scan_result(version);
            fixture.add_read(second, create_scan(consistency), reply);
        }
        let search = Request::Query(Query {
            vector: Some(ORIGIN.to_vec()),
            limit: 10,
            ..Query::default()
        });
        for _ in 0..40 {
            fixture.add_read(SEARCH, search.clone(), create_search_result(0));
        }
        fixture.add_read(VERIFY, Request::Verify, create_verification(true));
        let versions = create_versions(&[(3, "upsert"), (5, "delete")]);
        fixture.add_read(LIST_VERSIONS, Request::ListVersions, versions);
        let path = DATA_PATH.to_owned();
        let files = vec![File { path }];
        let files = Reply::Files(Files { version: 5, files });
        fixture.add_read(LIST_FILES, Request::ListFiles, files);
        let objects = create_objects(&[DATA_PATH]);
        fixture.add_read(LIST_OBJECTS, Request::ListObjects, objects);
        fixture
    }

    fn add_read(&mut self, second: u64, request: Request, reply: Reply) -> &mut Exchange {
        self.0.exchanges.push(Exchange {
            node: NODE.to_owned(),
            start: second * 1000,
            end: second * 1000 + 10,
            idempotency_key: None,
            request,
            reply,
        });
        self.0.exchanges.last_mut().unwrap()
    }

    fn add_keyed(&mut self, second: u64, key: u64, request: Request, reply: Reply) {
        self.add_read(second, request, reply).idempotency_key = Some(key.to_string());
    }

    fn add_fault(&mut self, second: u64, node: &str) {
        self.0.faults.push(Fault {
            start: second * 1000,
            end: second * 1000 + 500,
            impaired_nodes: vec![node.to_owned()],
            ..Fault::default()
        });
    }

    fn edit_replies(&mut self, second: u64, edit: impl Fn(&mut Reply)) {
        let exchanges = self.0.exchanges.iter_mut();
        let selected = exchanges.filter(|exchange| exchange.start == second * 1000);
        selected.for_each(|exchange| edit(&mut exchange.reply));
    }

    fn with_reply(mut self, second: u64, reply: Reply) -> Self {
        self.edit_replies(second, |old| *old = reply.clone());
        self
    }

    fn with_result(mut self, second: u64, edit: impl Fn(&mut QueryResult)) -> Self {
        self.edit_replies(second, |reply| match reply {
            Reply::Rows(result) => edit(result),
            _ => panic!("the exchange at {second} s is not a query"),
        });
        self
    }

    fn list_violated_promises(mut self) -> Vec<Promise> {
        self.0.exchanges.sort_by_key(|exchange| exchange.end);
        let violations = check_history(&self.0).violations;
        let mut promises: Vec<_> = violations.iter().map(|found| found.promise).collect();
        promises.dedup();
        promises
    }
}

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
