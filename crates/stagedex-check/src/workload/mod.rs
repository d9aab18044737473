//! Concurrent clients that record all their requests and replies.

mod bucket;
mod builds;
mod bursts;
mod cleanup;
mod connections;
mod damage;
mod formats;
mod http;
mod imports;
mod nights;
mod queries;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::bucket::Bucket;
pub use self::bucket::BucketOptions;
use self::builds::create_full_build_request;
use self::connections::ConnectionPool;
use self::http::HttpClient;
use crate::Recorder;
use crate::check::MAX_BOUNDED_STALENESS_MS;
use crate::history::{Event, Exchange, History, Reply, Request, Time, Timers, Write};
use crate::rows::{KeyType, Metric};

const WRITER_COUNT: usize = 3;
/// Short, so that a client often abandons a write that is still in progress, and repeats it.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The time after the last fault in which every write and build must reach its outcome.
const COMPLETION_TIMEOUT_MS: u64 = 90_000;

#[derive(Clone, Copy, Default, PartialEq, ValueEnum)]
pub enum WriteMix {
    /// Appends, upserts, updates, deletes, restores and builds.
    #[default]
    All,
    /// No upsert, update or delete.
    AppendOnly,
    /// Staged builds and replacements, with one writer. It needs a bucket for imports.
    Nightly,
    /// One build and no write, so that the caches hold all that queries read.
    None,
}

#[derive(Clone, Default)]
pub struct WorkloadOptions {
    /// The URLs of coordinators and query nodes, without a trailing slash.
    pub nodes: Vec<String>,
    pub api_key: Option<String>,
    /// The key of reads. It adds writes that the cluster must refuse.
    pub read_api_key: Option<String>,
    /// The PEM certificates that `https://` nodes are verified against.
    pub tls_ca_path: Option<PathBuf>,
    /// A new table, named with `[a-z0-9_-]`.
    pub table: String,
    pub auto_index: bool,
    pub metric: Metric,
    pub key_type: KeyType,
    /// Adds nulls, more column types, a second text column, Parquet and Arrow bodies, Arrow
    /// responses and `verify` of a version.
    pub is_extended: bool,
    pub write_mix: WriteMix,
    /// Not zero: adds bursts of this many queries, and of appends. Their 429s reach all clients.
    pub burst_query_count: usize,
    /// The cluster's location, to damage and repair the files of a table without writes.
    pub damaged_bucket: Option<BucketOptions>,
    /// Whether the run ends by dropping the table under a running build.
    pub drops_table: bool,
    /// Selects the rows and the clients' random choices. Their interleaving is not reproducible.
    pub seed: u32,
    pub initial_row_count: u64,
    pub queries_per_second: u32,
    pub query_timeout: Duration,
    /// The time in which a healthy node must answer `verify`. `None` allows 30 s.
    pub verify_timeout: Option<Duration>,
    pub timers: Timers,
    /// `None` skips the checks that list the bucket.
    pub bucket: Option<BucketOptions>,
    /// A location within the cluster's `--import-prefixes`. `None` skips imports.
    pub import_bucket: Option<BucketOptions>,
    pub history_path: PathBuf,
}

pub struct Workload {
    options: WorkloadOptions,
    http: HttpClient,
    connections: ConnectionPool,
    recorder: Recorder,
    random: Mutex<SmallRng>,
    next_row_index: AtomicU64,
    next_key_number: AtomicU64,
    /// The answered queries that count toward the unfiltered recall.
    recall_query_count: AtomicU64,
    latest_version: AtomicU64,
    /// The start and version of each served query, in approximate order of time.
    used_versions: Mutex<Vec<(Time, u64)>>,
    ended_builds: Mutex<Vec<String>>,
    /// `Time::MAX` while the clients run.
    stop_time: AtomicU64,
}

fn is_stale_result(reply: &Reply) -> bool {
    matches!(reply, Reply::Rows(result) if result.staleness_ms > MAX_BOUNDED_STALENESS_MS)
}

impl Workload {
    /// Creates the table and appends its initial rows.
    pub async fn prepare(options: WorkloadOptions) -> Result<Arc<Self>> {
        ensure!(!options.nodes.is_empty(), "`nodes` is empty");
        let workload = Arc::new(Self {
            http: HttpClient::new(&options),
            connections: ConnectionPool::new(options.tls_ca_path.as_deref())?,
            recorder: Recorder::create(&options.history_path)?,
            random: Mutex::new(SmallRng::seed_from_u64(options.seed.into())),
            next_row_index: AtomicU64::new(0),
            next_key_number: AtomicU64::new(0),
            recall_query_count: AtomicU64::new(0),
            latest_version: AtomicU64::new(0),
            used_versions: Mutex::default(),
            ended_builds: Mutex::default(),
            stop_time: AtomicU64::new(0),
            options,
        });
        let WorkloadOptions { timers, metric, .. } = workload.options;
        workload
            .recorder
            .record_event(&Event::Start { timers, metric });
        workload.set_stop_time();
        let rows = workload.allocate_rows(workload.options.initial_row_count);
        for request in [Request::CreateTable, Request::Write(Write::Append(rows))] {
            let reply = workload.send_with_new_key(&request).await;
            let is_success = reply.get_version().is_some();
            ensure!(is_success, "cannot prepare the table: {reply:?}");
        }
        Ok(workload)
    }

    /// The recorder that injected faults are reported to.
    pub fn get_recorder(&self) -> &Recorder {
        &self.recorder
    }

    /// Runs the clients until `faults` completes, which it must do with the cluster healed. Then
    /// reads the final state from every node and observes cleanup.
    pub async fn run(self: &Arc<Self>, faults: impl Future<Output = ()>) -> Result<History> {
        let mut clients = JoinSet::new();
        if self.options.write_mix == WriteMix::None {
            self.run_build(&create_full_build_request(), false).await;
            self.stop_time.store(Time::MAX, Relaxed);
            if let Some(options) = &self.options.damaged_bucket {
                clients.spawn(self.clone().run_damager(Bucket::open(options)?));
            }
            return self.complete_run(clients, faults).await;
        }
        self.stop_time.store(Time::MAX, Relaxed);
        if self.options.write_mix == WriteMix::Nightly {
            let options = self.options.import_bucket.as_ref();
            let options = options.context("the nightly mix needs a bucket for imports")?;
            clients.spawn(self.clone().run_nights(Bucket::open(options)?));
            return self.complete_run(clients, faults).await;
        }
        if self.options.burst_query_count > 0 {
            clients.spawn(self.clone().run_bursts());
        }
        for _ in 0..WRITER_COUNT {
            clients.spawn(self.clone().run_writer());
        }
        clients.spawn(self.clone().run_concurrent_writer());
        clients.spawn(self.clone().run_restorer());
        clients.spawn(self.clone().run_main_builder());
        clients.spawn(self.clone().run_racing_builder());
        if let Some(options) = &self.options.import_bucket {
            clients.spawn(self.clone().run_importer(Bucket::open(options)?));
        }
        self.complete_run(clients, faults).await
    }

    /// Like [`Self::run`], but only `script` writes and builds, through [`Self::send_once`].
    pub async fn run_script(self: &Arc<Self>, script: impl Future<Output = ()>) -> Result<History> {
        self.stop_time.store(Time::MAX, Relaxed);
        self.complete_run(JoinSet::new(), script).await
    }

    async fn complete_run(
        self: &Arc<Self>,
        mut clients: JoinSet<()>,
        script: impl Future<Output = ()>,
    ) -> Result<History> {
        let is_scripted = clients.is_empty();
        clients.spawn(self.clone().run_queries());
        script.await;
        self.set_stop_time();
        clients.join_all().await;

        self.set_stop_time();
        self.read_final_state().await;
        if !is_scripted {
            if self.options.write_mix != WriteMix::None {
                self.set_stop_time();
                self.complete_recall_sample().await;
            }
            self.set_stop_time();
            self.run_purge().await;
            self.read_final_state().await;
        }
        if self.options.drops_table {
            self.read_ended_builds().await;
            self.drop_table().await?;
        } else {
            self.observe_cleanup().await?;
            self.set_stop_time();
            self.read_ended_builds().await;
        }
        History::read_files(&[&self.options.history_path])
    }

    fn set_stop_time(&self) {
        self.stop_time.store(self.recorder.get_time(), Relaxed);
    }

    fn is_running(&self) -> bool {
        self.stop_time.load(Relaxed) == Time::MAX
    }

    fn is_past_deadline(&self) -> bool {
        let stop_time = self.stop_time.load(Relaxed);
        self.recorder.get_time().saturating_sub(stop_time) > COMPLETION_TIMEOUT_MS
    }

    fn create_random(&self) -> SmallRng {
        SmallRng::from_rng(&mut *self.random.lock())
    }

    fn choose_node(&self) -> &str {
        let node = self.options.nodes.choose(&mut *self.random.lock());
        node.expect("`prepare` refuses an empty list of nodes")
    }

    fn allocate_key(&self) -> String {
        let number = self.next_key_number.fetch_add(1, Relaxed);
        format!("{}-{number}", self.options.seed)
    }

    async fn sleep_up_to(&self, max_duration_ms: u64) {
        let duration_ms = self.random.lock().random_range(0..=max_duration_ms);
        sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Sends `request` to `node` with the idempotency key `key`, and records the exchange.
    pub async fn send_once(
        &self,
        node: &str,
        request: &Request,
        key: Option<&str>,
        timeout: Duration,
    ) -> Reply {
        let start = self.recorder.get_time();
        let connection = self.connections.take_connection(node);
        let send = self
            .http
            .send_request(&connection.client, node, request, key, timeout);
        let mut result = send.await;
        // Other requests are repeated by their callers, under their idempotency keys.
        let reset = result
            .as_ref()
            .err()
            .and_then(|error| connection.get_reset(error))
            .filter(|_| request.requires_availability());
        let connection = match reset {
            None => connection,
            Some(_) => {
                let elapsed = Duration::from_millis(self.recorder.get_time() - start);
                let timeout = timeout.saturating_sub(elapsed);
                let connection = self.connections.create_connection();
                let send = self
                    .http
                    .send_request(&connection.client, node, request, key, timeout);
                result = send.await;
                connection
            }
        };
        if result.is_ok() {
            self.connections.return_connection(node, connection, start);
        }
        let reply = result.unwrap_or_else(|error| Reply::Lost(error.root_cause().to_string()));
        self.recorder.record_event(&Event::Exchange(Exchange {
            node: node.to_owned(),
            start,
            end: self.recorder.get_time(),
            idempotency_key: key.map(str::to_owned),
            request: request.clone(),
            reply: reply.clone(),
            reset,
        }));
        // A stale result may be of a dropped table that had the same name.
        if let Some(version) = reply.get_version()
            && !is_stale_result(&reply)
        {
            self.latest_version.fetch_max(version, Relaxed);
        }
        reply
    }

    /// Repeats `request` on random nodes until its outcome is known or the deadline has passed.
    async fn send_until_definite(&self, request: &Request, key: Option<&str>) -> Reply {
        // An abandoned query would count as a failure of its node.
        let mut timeout = match request {
            Request::Query(_) => self.options.query_timeout + queries::REPLY_MARGIN,
            _ => FIRST_ATTEMPT_TIMEOUT,
        };
        loop {
            let node = self.choose_node();
            let start = tokio::time::Instant::now();
            let reply = self.send_once(node, request, key, timeout).await;
            if !reply.is_indefinite() || self.is_past_deadline() {
                return reply;
            }
            if start.elapsed() >= timeout && timeout < MAX_ATTEMPT_TIMEOUT {
                timeout = (timeout * 2).min(MAX_ATTEMPT_TIMEOUT);
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn send_with_new_key(&self, request: &Request) -> Reply {
        let key = self.allocate_key();
        self.send_until_definite(request, Some(&key)).await
    }
}
