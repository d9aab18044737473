//! Runs the black-box checker against real processes while each role is killed, paused and cut off,
//! and a query node is slowed and denied access to the store.
//!
//! `STAGEDEX_TEST_SEED` selects the order of the faults and the workload. A failed run keeps its
//! directory, with the history and the logs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::common::fault_proxy::{FaultProxy, LinkState};
use crate::common::fault_rules::Fault as RequestFault;
use crate::common::network::FaultNetwork;
use crate::common::wait::{wait_for, wait_until};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use stagedex::client::Client;
use stagedex::local_cluster::{ClusterOptions, LocalCluster, ProcessInfo, Role};
use stagedex_check::history::{Event, Reply, Request, Write};
use stagedex_check::{
    BucketOptions, Fault, Recorder, Timers, Workload, WorkloadOptions, WriteMix, check_history,
};
use tokio::time::{sleep, timeout};

const LEASE_TIMEOUT_MS: u64 = 2000;
const IMPORT_PREFIX: &str = "s3://stagedex/incoming";
const TIMERS: Timers = Timers {
    pin_ttl_ms: 4000,
    cleanup_interval_ms: 1000,
    orphan_timeout_ms: 3000,
    version_retention_ms: 2000,
};
const MAX_ROUND_COUNT: u64 = 5;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// A slowed process runs for this long, and then pauses for twice as long.
const TIME_SLICE: Duration = Duration::from_millis(10);
const TIME_BETWEEN_FAULTS: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Kill,
    Pause,
    /// Breaks the process's link to the store; for the store, every link.
    CutFromStore(LinkState),
    /// Breaks the link through which other nodes reach the process.
    CutFromNodes(LinkState),
    /// Makes the store answer 500 to a third of the writes that it applies.
    LoseAcknowledgements,
    /// Makes the store answer 403 to the process, until it fails `/readyz`.
    DenyStoreAccess,
    /// Lets the process run for a third of the time.
    SlowDown,
}

type Cut = (Vec<Arc<FaultProxy>>, LinkState);

struct Injector<'a> {
    cluster: &'a LocalCluster,
    network: &'a FaultNetwork,
    recorder: &'a Recorder,
    /// By description. A cut of the store includes the link that a concurrent cut of a worker breaks.
    active_cuts: RefCell<BTreeMap<String, Cut>>,
}

impl Injector<'_> {
    /// Injects each fault of the store, the leader and a query node once, in random order.
    async fn disrupt_nodes(&self, mut random: SmallRng) {
        let mut faults = vec![
            (Role::Store, Action::LoseAcknowledgements),
            (Role::QueryNode, Action::DenyStoreAccess),
            (Role::QueryNode, Action::SlowDown),
        ];
        for role in [Role::Store, Role::Coordinator, Role::QueryNode] {
            faults.extend(list_process_actions(&mut random).map(|action| (role, action)));
            if role != Role::Store {
                faults.push((role, Action::CutFromNodes(choose_link_state(&mut random))));
            }
        }
        faults.shuffle(&mut random);
        for (role, action) in faults {
            sleep(TIME_BETWEEN_FAULTS).await;
            let process = match role {
                Role::Coordinator => wait_for("a leader", async || self.find_leader().await).await,
                _ => self
                    .cluster
                    .list_role(role)
                    .choose(&mut random)
                    .cloned()
                    .unwrap(),
            };
            self.inject_fault(&process, action, &mut random).await;
        }
    }

    /// Injects each fault into a worker that holds a task, in rounds, until `is_done` is set.
    async fn disrupt_workers(&self, mut random: SmallRng, is_done: &Cell<bool>) {
        for round in 0.. {
            for action in list_process_actions(&mut random) {
                if round > 0 && is_done.get() {
                    return;
                }
                let pause = async || self.pause_busy_worker().await;
                let worker = wait_for("a worker that holds a task", pause).await;
                self.inject_fault(&worker, action, &mut random).await;
                sleep(TIME_BETWEEN_FAULTS).await;
            }
        }
    }

    /// Applies `action`, waits for proof that it has landed, then heals it and records it.
    async fn inject_fault(&self, process: &ProcessInfo, action: Action, random: &mut SmallRng) {
        let description = format!("{action:?} of {process}");
        let start = self.recorder.get_time();
        let min_duration = sleep(Duration::from_millis(random.random_range(500..2500)));
        let wait_for_effect = async {
            min_duration.await;
            self.wait_for_failover(process, action).await;
        };
        match action {
            Action::Kill | Action::Pause => {
                match action {
                    Action::Kill => self.cluster.kill_process(process).await.unwrap(),
                    _ => self.cluster.pause_process(process).await.unwrap(),
                }
                wait_for_effect.await;
                assert!(!self.is_ready(process).await, "{description} has no effect");
                self.cluster.start_process(process).await.unwrap();
                self.cluster.resume_process(process).await.unwrap();
            }
            Action::CutFromStore(state) | Action::CutFromNodes(state) => {
                let proxies = self.list_proxies(process, action);
                let count_disruptions = || -> u64 {
                    let proxies = proxies.iter();
                    proxies.map(|proxy| proxy.get_disruption_count()).sum()
                };
                let old_count = count_disruptions();
                proxies.iter().for_each(|proxy| proxy.set_link_state(state));
                self.active_cuts
                    .borrow_mut()
                    .insert(description.clone(), (proxies.clone(), state));
                // A worker was paused to keep its task until now.
                self.cluster.resume_process(process).await.unwrap();
                wait_for_effect.await;
                wait_until(&description, async || count_disruptions() > old_count).await;
                self.heal_cut(&description);
            }
            Action::LoseAcknowledgements => {
                let mut random = SmallRng::from_rng(random);
                let rule = self
                    .network
                    .store
                    .inject_fault(RequestFault::FailAfterApplying, move |request| {
                        request.is_put("") && random.random_ratio(1, 3)
                    });
                wait_for_effect.await;
                rule.wait_for_requests(10).await;
            }
            Action::DenyStoreAccess => {
                let (store, denied) = (&self.network.store, process.clone());
                let _rule = store.inject_fault(RequestFault::Deny, move |it| it.is_of(&denied));
                wait_for_effect.await;
                wait_until(&description, async || !self.is_ready(process).await).await;
            }
            Action::SlowDown => {
                let mut wait_for_effect = std::pin::pin!(wait_for_effect);
                while timeout(TIME_SLICE, &mut wait_for_effect).await.is_err() {
                    self.cluster.pause_process(process).await.unwrap();
                    sleep(2 * TIME_SLICE).await;
                    self.cluster.resume_process(process).await.unwrap();
                }
            }
        }
        let recovery = format!("recovery from {description}");
        wait_until(&recovery, async || self.is_ready(process).await).await;
        let impaired_nodes = match (process.role, action) {
            (_, Action::CutFromNodes(_) | Action::LoseAcknowledgements | Action::SlowDown) => {
                Vec::new()
            }
            (Role::Store, _) => list_node_urls(self.cluster),
            _ => process.url.iter().cloned().collect(),
        };
        self.recorder.record_event(&Event::Fault(Fault {
            description,
            start,
            end: self.recorder.get_time(),
            impaired_nodes,
            blocks_store_access: process.role == Role::Store
                || matches!(action, Action::CutFromStore(_) | Action::DenyStoreAccess),
            ..Fault::default()
        }));
    }

    /// Opens the links of a cut, except those that another cut still breaks.
    fn heal_cut(&self, description: &str) {
        let mut cuts = self.active_cuts.borrow_mut();
        for proxy in cuts.remove(description).unwrap().0 {
            let has_proxy = |(proxies, _): &&Cut| proxies.iter().any(|it| Arc::ptr_eq(it, &proxy));
            let other = cuts.values().find(has_proxy);
            proxy.set_link_state(other.map_or(LinkState::Open, |&(_, state)| state));
        }
    }

    /// Waits until the rest of the cluster has taken over the work of `process`.
    async fn wait_for_failover(&self, process: &ProcessInfo, action: Action) {
        match (process.role, action) {
            (Role::Coordinator, Action::Kill | Action::Pause | Action::CutFromStore(_)) => {
                let is_other = |leader: ProcessInfo| leader.index != process.index;
                let has_changed = async || self.find_leader().await.is_some_and(is_other);
                wait_until("a new leader", has_changed).await;
            }
            (Role::Worker, Action::Kill | Action::Pause) => {
                let is_idle = |busy: Vec<ProcessInfo>| busy.iter().all(|p| p.pid != process.pid);
                let has_lost_tasks = async || self.list_busy_workers().await.is_some_and(is_idle);
                wait_until("the end of a worker's leases", has_lost_tasks).await;
            }
            _ => {}
        }
    }

    fn list_proxies(&self, process: &ProcessInfo, action: Action) -> Vec<Arc<FaultProxy>> {
        match (process.role, action) {
            (Role::Store, _) => self.network.list_store_proxies(),
            (_, Action::CutFromStore(_)) => vec![self.network.get_store_proxy(process)],
            _ => vec![self.network.get_node_proxy(process)],
        }
    }

    fn create_probe_client(&self, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Client {
        let client = self.cluster.create_client_for(urls);
        client
            .with_retry_timeout(Duration::ZERO)
            .with_request_timeout(PROBE_TIMEOUT)
    }

    async fn is_ready(&self, process: &ProcessInfo) -> bool {
        let client = self.create_probe_client([&process.metrics_url]);
        client.check_readiness().await.is_ok()
    }

    /// Asks a random query node, because a fixed one may be the target of a fault.
    fn create_view_client(&self) -> Client {
        let query_nodes = self.cluster.list_role(Role::QueryNode);
        self.create_probe_client(&query_nodes.choose(&mut rand::rng()).unwrap().url)
    }

    async fn find_leader(&self) -> Option<ProcessInfo> {
        let url = self.create_view_client().get_cluster().await.ok()?.leader?;
        let mut coordinators = self.cluster.list_role(Role::Coordinator).into_iter();
        coordinators.find(|process| self.network.get_node_proxy(process).get_url() == url)
    }

    /// Returns `None` if no leader answers.
    async fn list_busy_workers(&self) -> Option<Vec<ProcessInfo>> {
        let view = self.create_view_client().get_cluster().await.ok()?;
        let mut workers = self.cluster.list_role(Role::Worker);
        workers.retain(|process| {
            let mut listed = view.workers.iter();
            listed.any(|worker| Some(worker.pid) == process.pid && !worker.tasks.is_empty())
        });
        view.leader.map(|_| workers)
    }

    /// Pauses a worker, and returns it if the leader confirms afterwards that it holds a task.
    async fn pause_busy_worker(&self) -> Option<ProcessInfo> {
        let worker = self.list_busy_workers().await?.pop()?;
        self.cluster.pause_process(&worker).await.unwrap();
        let busy_workers = self.list_busy_workers().await.unwrap_or_default();
        if busy_workers.iter().any(|other| other.pid == worker.pid) {
            return Some(worker);
        }
        self.cluster.resume_process(&worker).await.unwrap();
        None
    }
}

fn choose_link_state(random: &mut SmallRng) -> LinkState {
    *[LinkState::Cut, LinkState::BlackHole]
        .choose(random)
        .unwrap()
}

fn list_process_actions(random: &mut SmallRng) -> [Action; 3] {
    let cut = Action::CutFromStore(choose_link_state(random));
    [Action::Kill, Action::Pause, cut]
}

fn list_node_urls(cluster: &LocalCluster) -> Vec<String> {
    let nodes = [Role::QueryNode, Role::Coordinator].map(|role| cluster.list_role(role));
    let nodes = nodes.into_iter().flatten();
    nodes.filter_map(|process| process.url).collect()
}

fn get_bucket_options(cluster: &LocalCluster) -> BucketOptions {
    let get_variable = |name: &str| {
        let mut variables = cluster.get_store_environment().iter();
        variables.find(|(key, _)| key == name).unwrap().1.clone()
    };
    BucketOptions {
        endpoint_urls: vec![get_variable("AWS_ENDPOINT_URL")],
        store_url: cluster.get_store_url(),
        access_key_id: get_variable("AWS_ACCESS_KEY_ID"),
        secret_access_key: get_variable("AWS_SECRET_ACCESS_KEY"),
    }
}

/// Whether an append, an upsert and a delete have changed rows. The last line may be incomplete.
fn has_committed_each_write(history_path: &Path) -> bool {
    let (mut has_append, mut has_upsert, mut has_delete) = (false, false, false);
    let mut has_shared_version = false;
    let history = std::fs::read(history_path).unwrap();
    for line in history.split(|&byte| byte == b'\n') {
        if let Ok(Event::Exchange(exchange)) = serde_json::from_slice(line)
            && let (Request::Write(write), Reply::Written(written)) =
                (exchange.request, exchange.reply)
            && written.row_count != Some(0)
        {
            has_append |= matches!(write, Write::Append(_) | Write::Commit { .. });
            has_upsert |= matches!(write, Write::Upsert(_));
            has_delete |= matches!(write, Write::Delete(_));
            has_shared_version |= written.sequence > 0;
        }
    }
    has_append && has_upsert && has_delete && has_shared_version
}

/// Whether a replacement has committed, and a staged build has answered a query.
fn has_committed_replacement(history_path: &Path) -> bool {
    let (mut replacement_ids, mut has_commit, mut has_staged_query) = (Vec::new(), false, false);
    let history = std::fs::read(history_path).unwrap();
    for line in history.split(|&byte| byte == b'\n') {
        let Ok(Event::Exchange(exchange)) = serde_json::from_slice(line) else {
            continue;
        };
        match (exchange.request, exchange.reply) {
            (Request::StartReplacement { .. }, Reply::Build(it)) => {
                replacement_ids.push(it.build_id)
            }
            (_, Reply::Build(build)) if build.committed_version.is_some() => {
                has_commit |= replacement_ids.contains(&build.build_id);
            }
            (Request::Query(query), Reply::Rows(_)) => {
                has_staged_query |= query.staged_build.is_some()
            }
            _ => {}
        }
    }
    has_commit && has_staged_query
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_through_random_faults() {
    check_random_faults(false, WriteMix::default()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_for_nulls_and_every_format() {
    check_random_faults(true, WriteMix::default()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_for_staged_builds_and_replacements() {
    check_random_faults(false, WriteMix::Nightly).await;
}

async fn check_random_faults(is_extended: bool, write_mix: WriteMix) {
    let is_nightly = write_mix == WriteMix::Nightly;
    let seed: u64 = std::env::var("STAGEDEX_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let directory = tempfile::tempdir().unwrap().keep();
    println!("seed {seed}, history and logs in {}", directory.display());
    let timer_flags = [
        ("lease-timeout", LEASE_TIMEOUT_MS),
        ("pin-ttl", TIMERS.pin_ttl_ms),
        ("cleanup-interval", TIMERS.cleanup_interval_ms),
        ("orphan-timeout", TIMERS.orphan_timeout_ms),
        ("version-retention", TIMERS.version_retention_ms),
    ];
    let timer_flags = timer_flags.map(|(name, value)| format!("--{name}={value}ms"));
    let mut options = ClusterOptions {
        coordinator_count: 2,
        query_node_count: 3,
        worker_count: 3,
        ..ClusterOptions::new(env!("CARGO_BIN_EXE_stagedex"), &directory)
    }
    .with_flags(Role::Coordinator, timer_flags)
    .with_flags(
        Role::Coordinator,
        [format!("--import-prefixes={IMPORT_PREFIX}")],
    )
    .with_flags(Role::QueryNode, ["--threads=2"])
    .with_flags(Role::Worker, ["--threads=1"]);
    // The loss of a query node is then that of a zone.
    options.command_hooks.push(Arc::new(|process, command| {
        command.env("STAGEDEX_ZONE", process.index.to_string());
    }));
    let network = FaultNetwork::install(&mut options);
    let cluster = LocalCluster::start(options).await.unwrap();
    let workload = Workload::prepare(WorkloadOptions {
        nodes: list_node_urls(&cluster),
        api_key: None,
        table: "items".to_owned(),
        auto_index: !is_nightly,
        write_mix,
        import_bucket: is_nightly.then(|| BucketOptions {
            store_url: IMPORT_PREFIX.to_owned(),
            ..get_bucket_options(&cluster)
        }),
        is_extended,
        seed: seed.try_into().unwrap(),
        initial_row_count: 5000,
        queries_per_second: 40,
        query_timeout: Duration::from_secs(10),
        verify_timeout: Some(Duration::from_secs(12)),
        timers: TIMERS,
        bucket: Some(get_bucket_options(&cluster)),
        history_path: directory.join("history.jsonl"),
        ..WorkloadOptions::default()
    });
    let workload = workload.await.unwrap();

    let injector = Injector {
        cluster: &cluster,
        network: &network,
        recorder: workload.get_recorder(),
        active_cuts: RefCell::default(),
    };
    let faults = async {
        let is_done = Cell::new(false);
        let disrupt_nodes = async {
            // A loaded machine commits too few writes in one round to include each kind.
            for round in 0..MAX_ROUND_COUNT {
                let random = SmallRng::seed_from_u64(seed.wrapping_add(round));
                injector.disrupt_nodes(random).await;
                let is_covered = if is_nightly {
                    has_committed_replacement
                } else {
                    has_committed_each_write
                };
                if is_covered(&directory.join("history.jsonl")) {
                    break;
                }
            }
            is_done.set(true);
        };
        let disrupt_workers = injector.disrupt_workers(SmallRng::seed_from_u64(!seed), &is_done);
        tokio::join!(disrupt_nodes, disrupt_workers);
    };
    let history = workload.run(faults).await.unwrap();

    let report = check_history(&history);
    println!("{:>8} faults\n{report}", history.faults.len());
    assert!(report.violations.is_empty());
    let write_statistics: &[&str] = match is_nightly {
        true => &["commits of replace", "queries of a staged build checked"],
        false => &[
            "commits of append",
            "commits of upsert",
            "commits of delete",
            "versions of several writes",
            "writes retried after an unknown outcome",
            "tables with a measured recall, unfiltered",
        ],
    };
    for statistic in write_statistics.iter().chain(&[
        "commits of build",
        "queries to healthy nodes, served",
        "queries to impaired nodes, failed",
        "requests for a given version, not expired",
        "idle time at the last listing, ms",
    ]) {
        assert!(report.get_statistic(statistic) > 0, "no {statistic}");
    }
    for process in cluster.list_processes() {
        assert!(process.pid.is_some(), "{process} has exited by itself");
    }
    drop(cluster);
    std::fs::remove_dir_all(directory).unwrap();
}
