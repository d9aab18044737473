//! Runs the tasks of one query, each on one replica of every shard.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use stagedex_core::timing::{TimePart, TimeParts};
use stagedex_core::{Error, ErrorKind, Result, codec};
use stagedex_table::{StagedBuild, VersionRecord};
use tokio::sync::OnceCell;

use crate::admission::{Cost, Permit, compute_flow_key};
use crate::backend::Backend;
use crate::catalog::{PUSHED_REVISION, Table, View};
use crate::failover::run_with_fallback;
use crate::hedging::{GroupLatencies, HedgedTask};
use crate::node::Node;
use crate::peer::Peer;
use crate::protocol::{Request, ShardKey, TaskRequest, TaskResponse};
use crate::query_limit::QueryPermit;
use crate::routing::{Attempt, RoutingRequest};

/// A node that answers pings but not its task gets this fraction of the query's remaining time.
const FAILOVER_TIMEOUT_DIVISOR: u32 = 4;
/// A larger result could delay others on a shared connection.
const MAX_SMALL_RESULT_BYTES: u64 = 1 << 20;

/// One query's use of the tier, on one version.
pub struct Session<B: Backend> {
    pub(crate) node: Arc<Node<B>>,
    pub(crate) table: Arc<Table<B>>,
    pub(crate) version: VersionRecord,
    pub(crate) staged_build: Option<StagedBuild>,
    pub(crate) view: Arc<View<B>>,
    pub(crate) deadline: Duration,
    pub(crate) is_cache_only: bool,
    pub(crate) answering_peers: Mutex<Vec<Arc<Peer>>>,
    pub(crate) permit: OnceCell<QueryPermit>,
    pub(crate) times: Mutex<SessionTimes>,
}

/// The time that a query has spent in [`Session::run_task`].
#[derive(Clone, Default)]
pub struct SessionTimes {
    /// For the first task, those of the request that ended last.
    pub parts: TimeParts,
    /// The URL of that request's node.
    pub last_node: Option<String>,
}

/// A task, and what all its attempts share.
struct Call<B: Backend> {
    task: Arc<B::Task>,
    encoded_task: OnceLock<Result<Bytes>>,
    cost: Cost,
    latencies: GroupLatencies,
    start_time: Duration,
    /// The node of the last answer so far, and the time until that answer.
    last_answer: Mutex<Option<(Arc<Peer>, TimeParts)>>,
}

impl<B: Backend> Call<B> {
    fn has_large_result(&self) -> bool {
        self.cost.result_bytes > MAX_SMALL_RESULT_BYTES
    }
}

type Groups = Vec<(Attempt, Vec<ShardKey>)>;

/// Whether `groups` can replace `attempt` without sending further traffic to the store.
fn is_warm(groups: &Groups, attempt: &Attempt) -> bool {
    let is_cached = !attempt.is_partly_loaded();
    let adds_reads = |next: &Attempt| next.is_forced() || (is_cached && next.is_partly_loaded());
    !groups.iter().any(|(next, _)| adds_reads(next))
}

impl<B: Backend> Session<B> {
    pub fn snapshot(&self) -> &B::Snapshot {
        &self.view.snapshot
    }

    /// Makes the session read what `build` makes of its version.
    pub async fn apply_staged_build(&mut self, build: &StagedBuild) -> Result<()> {
        let (reader, manifest) = (&self.node.catalog.reader, &self.view.manifest);
        let loading = self
            .table
            .load_staged_view(reader, &self.version, manifest, build);
        self.view = loading.await?;
        self.staged_build = Some(build.clone());
        Ok(())
    }

    /// Makes a task that no node can answer from its cache fail with `NotCached`.
    pub fn forbid_store_reads(&mut self) {
        self.is_cache_only = true;
    }

    pub fn get_times(&self) -> SessionTimes {
        self.times.lock().clone()
    }

    /// Makes the tier hold the table, before the tables without recent queries.
    pub fn record_query(&self) {
        self.table.record_query();
    }

    /// Keeps a rebuild from displacing `columns`, which the query reads.
    pub fn record_read_columns<'a>(&self, columns: impl IntoIterator<Item = &'a str>) {
        let (read_columns, now) = (&self.node.read_columns, self.node.environment().now());
        for column in columns {
            read_columns.record_read(&self.table.name, column, now);
        }
    }

    /// Offers an answered query's `vector` to the sample of `column`.
    pub fn record_query_vector(&self, column: &str, vector: &[u8]) {
        let (now, incarnation) = (self.node.environment().now(), self.version.id.incarnation);
        self.node
            .query_samples
            .record_vector(now, &self.table.name, incarnation, column, vector);
    }

    /// Runs work of the entry node, such as a large merge, under the same admission as tasks.
    pub async fn run_job<T, F: Future<Output = Result<T>>>(
        &self,
        cost: Cost,
        run: impl Fn(Permit) -> F,
    ) -> Result<T> {
        let (admission, table) = (&self.node.admission, &self.table.name);
        let job = admission.run_job(table, cost, self.deadline, || true, run);
        job.await
    }

    /// Returns results that together cover each of `shard_indexes` once. `cost` is that of one shard.
    pub async fn run_task(
        &self,
        task: B::Task,
        shard_indexes: &[u32],
        cost: Cost,
    ) -> Result<Vec<B::TaskResult>> {
        let environment = self.node.environment();
        let arrival_time = environment.now();
        self.admit_query(cost).await?;
        let mut call = Call {
            task: Arc::new(task),
            encoded_task: OnceLock::new(),
            cost,
            latencies: GroupLatencies::new(0),
            start_time: environment.now(),
            last_answer: Mutex::default(),
        };
        let groups = self.route_shards(&call, &self.create_keys(shard_indexes), &[]);
        let groups = groups.ok_or_else(|| Error::internal("a shard has no first attempt"))?;
        call.latencies = GroupLatencies::new(groups.len());
        let results = self.run_groups(&call, groups, &[]).await?;
        let SessionTimes { parts, last_node } = &mut *self.times.lock();
        parts.add_time(TimePart::Admission, call.start_time - arrival_time);
        if last_node.is_some() {
            parts.add_time(TimePart::LaterRounds, environment.now() - call.start_time);
        } else if let Some((peer, times)) = call.last_answer.into_inner() {
            parts.add_parts(&times);
            *last_node = Some(peer.address.url.clone());
        }
        Ok(results)
    }

    /// The cost of its first task decides a query's flow.
    async fn admit_query(&self, cost: Cost) -> Result<()> {
        let acquire_permit = || {
            let key = compute_flow_key(&self.table.name, cost);
            self.node.query_limiter.acquire_permit(key, self.deadline)
        };
        self.permit.get_or_try_init(acquire_permit).await.map(drop)
    }

    /// Runs a task on this node. Unless it `is_forced`, it may read the store only for what no other
    /// replica would have either. Also returns what its time was spent on.
    pub(crate) async fn run_locally(
        &self,
        task: &Arc<B::Task>,
        shard_indexes: &[u32],
        cost: Cost,
        is_forced: bool,
    ) -> Result<(B::TaskResult, TimeParts)> {
        let has_store = !self.is_cache_only && !self.table.is_stale();
        let may_read_store =
            || (is_forced && !self.is_cache_only) || (has_store && self.has_loaded(shard_indexes));
        let shard_count = shard_indexes.len() as u32;
        let cost = Cost {
            cpu_time: cost.cpu_time * shard_count,
            shard_count,
            may_bypass_disk: has_store,
            ..cost
        };
        let (node, table) = (&self.node, &self.table.name);
        let (start_time, attempt) = (node.environment().now(), Mutex::new(None));
        let run = |permit: Permit| {
            let mut attempt = attempt.lock();
            let (mut times, part) = match attempt.take() {
                None => (TimeParts::default(), TimePart::Queue),
                Some((times, _)) => (times, TimePart::Restart),
            };
            times.add_remainder(part, permit.get_wait_time());
            *attempt = Some((times, permit.thread_times.clone()));
            node.backend
                .run_task(self.snapshot(), task, shard_indexes, permit)
        };
        let job = node
            .admission
            .run_job(table, cost, self.deadline, may_read_store, run);
        let result = job.await?;
        let (mut times, thread_times) = attempt.into_inner().unwrap_or_default();
        thread_times.get().inspect(|it| times.add_parts(it));
        times.add_remainder(TimePart::Handoff, node.environment().now() - start_time);
        Ok((result, times))
    }

    /// Whether the node has finished loading the shards of this version or of a later one.
    fn has_loaded(&self, shard_indexes: &[u32]) -> bool {
        let tier = self.node.view.read().clone();
        let views = tier.as_ref().and_then(|it| it.tables.get(&self.table.name));
        let mut views = views.into_iter().flat_map(|views| views.iterate_views());
        let committed = views.find(|(revision, view)| {
            revision.is_none_or(|it| it == PUSHED_REVISION)
                && view.manifest.version >= self.version.id
        });
        committed.is_some_and(|(revision, _)| {
            self.node
                .loader
                .has_loaded(&self.create_keys(shard_indexes), revision)
        })
    }

    fn create_keys(&self, shard_indexes: &[u32]) -> Vec<ShardKey> {
        let create_key = |&index| ShardKey {
            table: self.table.name.clone(),
            shard_count: self.view.shard_count,
            index,
        };
        shard_indexes.iter().map(create_key).collect()
    }

    fn route_shards(
        &self,
        call: &Call<B>,
        shards: &[ShardKey],
        earlier_attempts: &[Attempt],
    ) -> Option<Groups> {
        let request = RoutingRequest {
            cpu_time: (!call.has_large_result()).then_some(call.cost.cpu_time),
            earlier_attempts,
            preferred_peers: &self.answering_peers.lock(),
        };
        self.node.route_shards(shards, &request)
    }

    fn is_local(&self, attempt: &Attempt) -> bool {
        Arc::ptr_eq(&attempt.peer, &self.node.own_peer)
    }

    fn describe_task(&self, call: &Call<B>, attempt: &Attempt, shards: &[ShardKey]) -> HedgedTask {
        HedgedTask {
            is_local: self.is_local(attempt),
            kind: call.cost.kind,
            cpu_time: call.cost.cpu_time * shards.len() as u32,
        }
    }

    async fn wait_until_out_of_service(&self) {
        loop {
            let changed = self.node.status_changed.notified();
            if self.node.own_peer.is_out_of_service() {
                return;
            }
            changed.await;
        }
    }

    fn run_groups<'a>(
        &'a self,
        call: &'a Call<B>,
        groups: Groups,
        earlier_attempts: &'a [Attempt],
    ) -> BoxFuture<'a, Result<Vec<B::TaskResult>>> {
        let run = |(index, (attempt, shards))| {
            let results = self.run_group(call, attempt, shards, earlier_attempts);
            results.map_ok(move |results| (index, results))
        };
        // `try_join_all` would poll every group for each response.
        let groups = FuturesUnordered::from_iter(groups.into_iter().enumerate().map(run));
        Box::pin(async {
            let mut groups: Vec<_> = groups.try_collect().await?;
            groups.sort_unstable_by_key(|&(index, _)| index);
            Ok(groups
                .into_iter()
                .flat_map(|(_, results)| results)
                .collect())
        })
    }

    async fn run_group(
        &self,
        call: &Call<B>,
        attempt: Attempt,
        shards: Vec<ShardKey>,
        earlier_attempts: &[Attempt],
    ) -> Result<Vec<B::TaskResult>> {
        let attempts = [earlier_attempts, std::slice::from_ref(&attempt)].concat();
        // Both are pinned here, because each function that took them by value would hold a copy.
        let run = pin!(async {
            tokio::select! {
                biased;
                result = self.run_attempt(call, &attempt, &shards) => Ok(vec![result?]),
                Some(results) = self.run_hedge(call, &shards, &attempts) => Ok(results),
            }
        });
        let timeout = pin!(async {
            if self.is_local(&attempt) {
                return self.wait_until_out_of_service().await;
            }
            let failure = async {
                attempt.peer.ping_until(Peer::is_suspected).await;
                // A short stall must not send a shard's whole traffic to the store.
                let next_groups = self.route_shards(call, &shards, &attempts);
                if !next_groups.is_some_and(|groups| is_warm(&groups, &attempt)) {
                    attempt.peer.ping_until(Peer::is_out_of_service).await;
                }
            };
            let delay = self.get_remaining_time() / FAILOVER_TIMEOUT_DIVISOR;
            self.node.environment().timeout(delay, pin!(failure)).await;
        });
        run_with_fallback(run, timeout, |error| {
            let mut groups = self.route_shards(call, &shards, &attempts)?;
            if error.is_some_and(|error| error.kind == ErrorKind::NotCached)
                && let Some(separable) = Attempt::find_separable(&attempts)
            {
                let forced = Vec::from_iter(groups.extract_if(.., |(it, _)| it.is_forced()));
                let shards = forced.into_iter().flat_map(|(_, shards)| shards);
                groups.extend(shards.map(|shard| (separable.clone(), vec![shard])));
            }
            // One more replica may have room. Reading from the store would deepen an overload.
            let is_refused = error.is_some_and(|error| error.kind == ErrorKind::Overloaded);
            (!is_refused || (earlier_attempts.is_empty() && is_warm(&groups, &attempt))).then(
                || {
                    self.node.peers.metrics.failovers.inc();
                    self.run_groups(call, groups, &attempts)
                },
            )
        })
        .await
    }

    /// Repeats the last of `attempts` on other replicas once it is late. A hedge never fails over.
    async fn run_hedge(
        &self,
        call: &Call<B>,
        shards: &[ShardKey],
        attempts: &[Attempt],
    ) -> Option<Vec<B::TaskResult>> {
        let (node, late_attempt) = (&self.node, attempts.last()?);
        let task = self.describe_task(call, late_attempt, shards);
        let delay = node
            .hedge_policy
            .get_delay(task)
            .filter(|_| !call.has_large_result())?;
        let (mut elapsed, mut interval) = (Duration::ZERO, delay);
        // A replica that is busy at the first check may be free at a later one.
        let groups = loop {
            node.environment().sleep(interval).await;
            elapsed += interval;
            interval = elapsed / 4;
            if !call.latencies.is_outlier(elapsed, shards.len()) {
                continue;
            }
            // If the hedge wins, the peer reports nothing.
            late_attempt.peer.raise_wait(task.cpu_time, delay);
            let groups = self.route_shards(call, shards, attempts)?;
            // A partly loaded replica would read the store, and a busy one would only lose capacity.
            let max_latency = (delay / 2).max(elapsed / 4);
            let can_help = groups.iter().all(|(attempt, _)| {
                !attempt.is_forced()
                    && !attempt.is_partly_loaded()
                    && node.predict_load(&attempt.peer).get_wait(task.cpu_time) <= delay / 4
                    && node.predict_latency(&attempt.peer, task.cpu_time) <= max_latency
            });
            if can_help && node.hedge_policy.try_start_hedges(task, groups.len()) {
                break groups;
            }
        };
        node.peers.metrics.hedges.inc();
        let hedges = groups.iter();
        let hedges = hedges.map(|(attempt, shards)| self.run_attempt(call, attempt, shards));
        try_join_all(hedges).await.ok()
    }

    async fn run_attempt(
        &self,
        call: &Call<B>,
        attempt: &Attempt,
        shards: &[ShardKey],
    ) -> Result<B::TaskResult> {
        let indexes = Vec::from_iter(shards.iter().map(|shard| shard.index));
        let start_time = self.node.environment().now();
        let (result, mut times) = if self.is_local(attempt) {
            Box::pin(self.run_locally(&call.task, &indexes, call.cost, attempt.is_forced())).await?
        } else {
            self.run_remotely(call, attempt, &indexes).await?
        };
        if let Some(permit) = self.permit.get() {
            permit.record_task_wait(times.get_time(TimePart::Queue));
        }
        let latency = self.node.environment().now() - start_time;
        let task = self.describe_task(call, attempt, shards);
        self.node.hedge_policy.record_latency(task, latency);
        call.latencies.record_latency(latency, shards.len());
        times.add_remainder(TimePart::Transit, latency);
        if !self.is_local(attempt) && !call.has_large_result() {
            let transit_time = times.get_time(TimePart::Transit);
            attempt.peer.record_round_trip(transit_time);
        }
        self.node.peers.metrics.record_task_times(&times);
        times.add_time(TimePart::HedgeDelay, start_time - call.start_time);
        *call.last_answer.lock() = Some((attempt.peer.clone(), times));
        Ok(result)
    }

    async fn run_remotely(
        &self,
        call: &Call<B>,
        attempt: &Attempt,
        shard_indexes: &[u32],
    ) -> Result<(B::TaskResult, TimeParts)> {
        let peer = &attempt.peer;
        let task = call
            .encoded_task
            .get_or_init(|| codec::try_encode(&*call.task));
        let task = task.as_ref().map_err(Error::clone)?;
        let mut manifest = None;
        // The peer may lose the base of a delta, so the last request has the whole manifest.
        for uses_base in [true, false, false] {
            let request = Request::RunTask(TaskRequest {
                table: self.table.name.clone(),
                version: self.version,
                staged_build: self.staged_build.clone(),
                manifest: manifest.take(),
                task: task.clone(),
                shard_indexes: shard_indexes.into(),
                cost: call.cost,
                timeout: self.get_remaining_time(),
                is_forced: attempt.is_forced(),
                is_cache_only: self.is_cache_only,
            });
            let is_large = call.has_large_result();
            match peer.send_request(&request, is_large).await? {
                TaskResponse::Done {
                    result,
                    times,
                    load,
                } => {
                    peer.record_load(load);
                    self.answering_peers.lock().push(peer.clone());
                    return Ok((result, times));
                }
                TaskResponse::MissingManifest(base) => {
                    let (loader, base) = (
                        self.node.catalog.reader.loader(),
                        base.filter(|_| uses_base),
                    );
                    manifest = loader.export_manifest(&self.table.name, &self.version, base);
                }
            }
        }
        let url = &peer.address.url;
        Err(Error::unavailable(format!("node {url} lacks the manifest")))
    }

    fn get_remaining_time(&self) -> Duration {
        self.deadline.saturating_sub(self.node.environment().now())
    }
}
