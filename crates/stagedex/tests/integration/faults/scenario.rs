//! Runs a script under query load, and checks every request and reply with `stagedex-check`.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use stagedex::api::IndexDescription;
use stagedex::local_cluster::{ClusterOptions, Role};
use stagedex_check::history::{
    Build, BuildState, Consistency, Event, IndexName, Query, Reply, Request, Write,
};
use stagedex_check::rows::{Filter, Row};
use stagedex_check::{Fault, Timers, Workload, WorkloadOptions, check_history};

use crate::common::fault_rules::RuleHandle;
use crate::common::wait::{WAIT_TIMEOUT, wait_for, wait_until};
use crate::faults::cluster::{FaultCluster, TABLE, add_flags};

/// Enough for several tasks in a stage, and for a calibrated vector index.
const INITIAL_ROW_COUNT: u64 = 5000;
const QUERIES_PER_SECOND: u32 = 30;

pub struct ScenarioOptions {
    pub auto_index: bool,
    pub timers: Timers,
}

impl Default for ScenarioOptions {
    fn default() -> Self {
        let timers = Timers {
            pin_ttl_ms: 600_000,
            cleanup_interval_ms: 600_000,
            orphan_timeout_ms: 600_000,
            version_retention_ms: 600_000,
        };
        Self {
            auto_index: false,
            timers,
        }
    }
}

/// A table with rows and three committed indexes.
pub struct Scenario {
    workload: Arc<Workload>,
    cluster: FaultCluster,
}

impl Deref for Scenario {
    type Target = FaultCluster;

    fn deref(&self) -> &FaultCluster {
        &self.cluster
    }
}

impl Scenario {
    pub async fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        Self::start_with(ScenarioOptions::default(), configure).await
    }

    pub async fn start_with(
        ScenarioOptions { auto_index, timers }: ScenarioOptions,
        configure: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        let cluster = FaultCluster::start(|options| {
            let flags = [
                format!("--pin-ttl={}ms", timers.pin_ttl_ms),
                format!("--cleanup-interval={}ms", timers.cleanup_interval_ms),
                format!("--orphan-timeout={}ms", timers.orphan_timeout_ms),
                format!("--version-retention={}ms", timers.version_retention_ms),
            ];
            add_flags(
                options,
                Role::Coordinator,
                &flags.each_ref().map(String::as_str),
            );
            configure(options);
        });
        let cluster = cluster.await;
        let workload = Workload::prepare(WorkloadOptions {
            nodes: vec![cluster.processes.get_url()],
            api_key: None,
            table: TABLE.into(),
            auto_index,
            seed: 1,
            initial_row_count: INITIAL_ROW_COUNT,
            queries_per_second: QUERIES_PER_SECOND,
            query_timeout: Duration::from_secs(30),
            timers,
            bucket: None,
            history_path: cluster.directory.path().join("history.jsonl"),
            ..WorkloadOptions::default()
        });
        let workload = workload.await.unwrap();
        let scenario = Self { workload, cluster };
        let build_id = scenario.start_build().await;
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        scenario
    }

    /// Runs `script` under query load. No query may fail, no reply may break a promise, and
    /// cleanup must then leave exactly the files of the retained versions.
    pub async fn run_script(&self, script: impl Future<Output = ()>) {
        let history = self.workload.run_script(script).await.unwrap();
        let report = check_history(&history);
        assert!(report.violations.is_empty(), "{report}");
        assert!(report.get_statistic("queries to healthy nodes, served") > 0);
        self.assert_exact_files(TABLE).await;
    }

    /// Runs `action` as a recorded fault, which permits a build to fail but no query.
    pub async fn record_fault(&self, description: &str, action: impl Future<Output = ()>) {
        let recorder = self.workload.get_recorder();
        let start = recorder.get_time();
        action.await;
        recorder.record_event(&Event::Fault(Fault {
            description: description.into(),
            start,
            end: recorder.get_time(),
            impaired_nodes: Vec::new(),
            ..Fault::default()
        }));
    }

    /// Repeats `request` on the query node until its outcome is known.
    pub async fn send_request(&self, request: Request) -> Reply {
        self.send_request_to(&self.processes.get_url(), request)
            .await
    }

    pub async fn send_request_to(&self, url: &str, request: Request) -> Reply {
        let is_read = matches!(
            request,
            Request::GetBuild(_) | Request::Query(_) | Request::Verify
        );
        let key = (!is_read).then(|| format!("{:032x}", rand::random::<u128>()));
        wait_for("a definite reply", async || {
            let reply = self
                .workload
                .send_once(url, &request, key.as_deref(), WAIT_TIMEOUT);
            Some(reply.await).filter(|reply| !reply.is_indefinite())
        })
        .await
    }

    /// Returns the new version.
    pub async fn commit_write(&self, write: Write) -> u64 {
        match self.send_request(Request::Write(write)).await {
            Reply::Written(written) => written.version,
            reply => panic!("{reply:?}"),
        }
    }

    pub fn allocate_rows(&self, row_count: u64) -> Vec<Row> {
        self.workload.allocate_rows(row_count)
    }

    pub async fn append_rows(&self, row_count: u64) -> u64 {
        let rows = self.allocate_rows(row_count);
        self.commit_write(Write::Append(rows)).await
    }

    /// Returns new rows whose keys start at `first_key`.
    pub fn allocate_rows_at(&self, first_key: u64, row_count: u64) -> Vec<Row> {
        let rows = self.allocate_rows(row_count).into_iter().zip(first_key..);
        rows.map(|(row, id)| Row { id, ..row }).collect()
    }

    /// Upserts, deletes and appends some rows. The keys start at `first_key`, and overlap.
    pub async fn change_rows(&self, first_key: u64) {
        let rows = self.allocate_rows_at(first_key, 30);
        self.commit_write(Write::Upsert(rows)).await;
        let filter = Filter::KeyRange(first_key + 20, first_key + 50);
        self.commit_write(Write::Delete(filter)).await;
        self.append_rows(100).await;
    }

    pub async fn send_build_request(&self, request: Request) -> Build {
        match self.send_request(request).await {
            Reply::Build(build) => build,
            reply => panic!("{reply:?}"),
        }
    }

    /// Submits a build of all three indexes, and returns its id.
    pub async fn start_build(&self) -> String {
        let names = vec![IndexName::Vector, IndexName::Text, IndexName::Scalar];
        let build = self.send_build_request(Request::StartBuild(names)).await;
        build.build_id
    }

    /// Starts a build, and waits until a worker is held at a write whose key contains `pattern`.
    pub async fn start_held_build(&self, pattern: &str) -> (String, RuleHandle) {
        let hold = self.hold_outputs(pattern);
        let build_id = self.start_build().await;
        hold.wait_for_request().await;
        (build_id, hold)
    }

    /// Waits until the build has ended, in the `expected` state.
    pub async fn expect_outcome(&self, build_id: &str, expected: BuildState) -> Build {
        let build = wait_for("the end of the build", async || {
            let build = self.send_build_request(Request::GetBuild(build_id.into()));
            Some(build.await).filter(|build| build.state != BuildState::Running)
        });
        let build = build.await;
        assert_eq!(build.state, expected, "{build:?}");
        build
    }

    /// Retries a build that has ended, and waits until the new build has committed.
    pub async fn commit_retry(&self, build_id: &str) {
        let request = Request::RetryBuild(build_id.into());
        let retry_id = self.send_build_request(request).await.build_id;
        assert_ne!(retry_id, build_id);
        self.expect_outcome(&retry_id, BuildState::Committed).await;
    }

    /// Reads every row of the latest version, for the checker to compare with its model.
    pub async fn read_all_rows(&self) {
        let query = Query {
            filter: Some(Filter::All),
            limit: 100_000,
            consistency: Consistency::Strong,
            ..Query::default()
        };
        self.send_request(Request::Query(query)).await;
    }

    /// Returns `get_value` of each index of the latest version.
    pub async fn map_indexes<T>(&self, get_value: fn(&IndexDescription) -> T) -> Vec<T> {
        let table = self.client.get_table(TABLE, None).await.unwrap();
        table.indexes.iter().map(get_value).collect()
    }

    /// Waits until every index covers every row of the latest version.
    pub async fn wait_for_coverage(&self) {
        wait_until("complete coverage", async || {
            self.map_indexes(|index| index.unindexed_row_count).await == [0; 3]
        })
        .await;
    }
}
