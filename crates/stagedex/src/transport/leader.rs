//! Requests to the leader, which every node finds through the store.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::routing::post;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stagedex_build::{
    BuildRequest, Coordinator, ImportRequest, LeaderRecord, ReachabilityReporter, VerifyJob,
    read_leader,
};
use stagedex_core::{Error, Result, codec};
use stagedex_storage::Store;
use stagedex_table::{
    IndexedRows, RepairOptions, SegmentClient, SegmentRequest, TableClient, TableRequest,
    TableResponse,
};
use stagedex_tier::Peers;

use super::NodeClient;
use super::heartbeat::send_heartbeats;
use super::node_client::{encode_result, read_message};
use crate::api::{Fleet, TableCleanup, WorkerStatus};
use crate::estimate::plan_build;
use crate::http::ApiResult;

const LEADER_PATH: &str = internal_path!("leader");

/// Covers a change of leader at the default lease timeout.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The wait for an answer before each check for a new leader.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// A request waits this long for a read of the lease, which then continues in the background.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);
const LEASE_READ_TIMEOUT: Duration = Duration::from_secs(30);
/// Requests that fail together share one read of the lease.
const MIN_DISCOVERY_INTERVAL: Duration = Duration::from_millis(50);

/// Every request may be repeated: it reads, carries an idempotency key, or has no second effect.
#[derive(Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    Table(TableRequest),
    SubmitBuild {
        table: String,
        #[serde(with = "named_fields")]
        request: BuildRequest,
        idempotency_key: String,
    },
    RetryBuild {
        table: String,
        build_id: String,
        idempotency_key: String,
    },
    GetBuild {
        table: String,
        build_id: String,
        wait: Duration,
    },
    AbortBuild {
        table: String,
        build_id: String,
    },
    GetTimeline {
        table: String,
        build_id: String,
    },
    ListBuilds {
        table: String,
    },
    ListWorkers,
    RunVerifyJob(VerifyJob),
    RunCleanup {
        dry_run: bool,
    },
    RepairTable {
        table: String,
        options: RepairOptions,
    },
    SubmitImport {
        table: String,
        #[serde(with = "named_fields")]
        request: ImportRequest,
        idempotency_key: String,
    },
    PlanBuild {
        table: String,
        #[serde(with = "named_fields")]
        request: BuildRequest,
        fleet: Fleet,
    },
    PublishBuild {
        table: String,
        build_id: String,
    },
    IndexRows(SegmentRequest),
    RefreshBuild {
        table: String,
        build_id: String,
    },
}

/// Nests a request with omitted fields, which the positional encoding of messages cannot express.
mod named_fields {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Bytes, codec};

    pub fn serialize<S: Serializer>(
        request: &impl Serialize,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        codec::encode_stored(request).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        input: D,
    ) -> Result<T, D::Error> {
        codec::decode_stored(&Bytes::deserialize(input)?).map_err(D::Error::custom)
    }
}

pub(crate) fn create_leader_routes(coordinator: Coordinator, peers: Arc<Peers>) -> Router {
    let router = Router::new().route(LEADER_PATH, post(answer_request));
    router.with_state((coordinator, peers))
}

async fn answer_request(
    State((coordinator, peers)): State<(Coordinator, Arc<Peers>)>,
    body: Body,
) -> ApiResult<Body> {
    let request = codec::decode(&read_message(body).await?).map_err(Error::invalid_input)?;
    let answer = async move { encode_result(run_request(&coordinator, &peers, request).await) };
    Ok(send_heartbeats(answer).await)
}

async fn run_request(leader: &Coordinator, peers: &Peers, request: LeaderRequest) -> Result<Bytes> {
    use codec::encode;
    Ok(match request {
        LeaderRequest::Table(request) => encode(&leader.send_request(request).await?),
        LeaderRequest::SubmitBuild {
            table,
            request,
            idempotency_key,
        } => encode(
            &leader
                .submit_build(&table, request, Some(&idempotency_key))
                .await?,
        ),
        LeaderRequest::SubmitImport {
            table,
            request,
            idempotency_key,
        } => encode(
            &leader
                .submit_import(&table, request, Some(&idempotency_key))
                .await?,
        ),
        LeaderRequest::PlanBuild {
            table,
            request,
            fleet,
        } => encode(&plan_build(leader, peers, &table, &request, fleet).await?),
        LeaderRequest::RetryBuild {
            table,
            build_id,
            idempotency_key,
        } => encode(
            &leader
                .retry_build(&table, &build_id, Some(&idempotency_key))
                .await?,
        ),
        LeaderRequest::GetBuild {
            table,
            build_id,
            wait,
        } => encode(&leader.wait_for_build(&table, &build_id, wait).await?),
        LeaderRequest::AbortBuild { table, build_id } => {
            encode(&leader.abort_build(&table, &build_id).await?)
        }
        LeaderRequest::PublishBuild { table, build_id } => {
            encode(&leader.publish_build(&table, &build_id).await?)
        }
        LeaderRequest::RefreshBuild { table, build_id } => {
            encode(&leader.request_refresh(&table, &build_id)?)
        }
        LeaderRequest::GetTimeline { table, build_id } => {
            encode(&leader.get_timeline(&table, &build_id).await?)
        }
        LeaderRequest::ListBuilds { table } => encode(&leader.list_builds(&table).await?),
        LeaderRequest::ListWorkers => encode(&leader.list_workers()?),
        LeaderRequest::RunVerifyJob(job) => encode(&leader.run_verify_job(job).await?),
        LeaderRequest::IndexRows(request) => encode(&leader.index_rows(request).await?),
        LeaderRequest::RepairTable { table, options } => {
            encode(&leader.repair_table(&table, &options).await?)
        }
        LeaderRequest::RunCleanup { dry_run } => {
            let tables = leader.run_cleanup(dry_run).await?.into_iter();
            encode(&tables.map(TableCleanup::from).collect::<Vec<_>>())
        }
    })
}

#[derive(Default)]
struct KnownLeader {
    record: Option<LeaderRecord>,
    /// When the read of `record` began. Reads may overlap.
    read_time: Option<Instant>,
}

pub struct LeaderClient {
    store: Store,
    client: NodeClient,
    reporter: ReachabilityReporter,
    /// The latest lease that was read. It is kept while the store is unreachable.
    leader: Arc<parking_lot::Mutex<KnownLeader>>,
    /// When the latest wait for a read of the lease began or ended. The lock admits one at a time.
    discovery_time: tokio::sync::Mutex<Option<Instant>>,
}

impl LeaderClient {
    pub fn new(store: &Store, client: NodeClient) -> Self {
        Self {
            store: store
                .with_retry_timeout(Duration::ZERO)
                .with_min_attempt_timeout(LEASE_READ_TIMEOUT),
            client,
            reporter: ReachabilityReporter::new(store),
            leader: Arc::default(),
            discovery_time: tokio::sync::Mutex::default(),
        }
    }

    /// Sends `request` until a leader answers it. `T` is what [`run_request`] encodes for it.
    pub(crate) async fn call<T: DeserializeOwned>(&self, request: LeaderRequest) -> Result<T> {
        let (message, deadline) = (codec::encode(&request), Instant::now() + RETRY_TIMEOUT);
        loop {
            match self.call_once(LEADER_PATH, message.clone(), deadline).await {
                Ok((_, response)) => return Ok(response),
                Err(error) if !error.is_retryable() => return Err(error),
                // Not `Overloaded`, whatever the last error was: an attempt may have taken effect.
                Err(error) if Instant::now() >= deadline => return Err(Error::unavailable(error)),
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Sends `message` to `path` of the leader, once.
    pub(super) async fn send_message<T: DeserializeOwned>(
        &self,
        path: &str,
        message: Bytes,
    ) -> Result<T> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        Ok(self.call_once(path, message, deadline).await?.1)
    }

    /// Returns the leader's lease and workers, without waiting for an election.
    pub async fn list_workers(&self) -> Result<(LeaderRecord, Vec<WorkerStatus>)> {
        let message = codec::encode(&LeaderRequest::ListWorkers);
        let call = || self.call_once(LEADER_PATH, message.clone(), Instant::now());
        match call().await {
            // The first attempt may have gone to an earlier leader.
            Err(error) if error.is_retryable() => call().await,
            result => result,
        }
    }

    /// Waits for the answer while the node still leads and, after `deadline`, still responds.
    async fn call_once<T: DeserializeOwned>(
        &self,
        path: &str,
        message: Bytes,
        deadline: Instant,
    ) -> Result<(LeaderRecord, T)> {
        let known_leader = self.leader.lock().record.clone();
        let leader = match known_leader {
            Some(leader) => leader,
            None => self.discover_leader().await?,
        };
        let result = tokio::select! {
            result = self.client.call_with_heartbeats(&leader.url, path, message) => result,
            error = self.watch_leader(&leader, deadline) => Err(error),
        };
        if result.as_ref().is_err_and(Error::is_retryable) {
            self.record_failure(&leader);
            self.discover_leader().await?;
        }
        Ok((leader, codec::decode(&result?)?))
    }

    async fn watch_leader(&self, leader: &LeaderRecord, deadline: Instant) -> Error {
        loop {
            tokio::time::sleep(WATCH_INTERVAL).await;
            self.record_failure(leader);
            if self
                .discover_leader()
                .await
                .is_ok_and(|latest| latest.epoch != leader.epoch)
            {
                return Error::unavailable("the leader changed during the request");
            }
            if Instant::now() >= deadline && !self.client.is_responsive(&leader.url).await {
                return Error::unavailable(format!("the leader {} does not respond", leader.url));
            }
        }
    }

    /// A leader that answers a probe is only busy, or has refused the request.
    fn record_failure(&self, leader: &LeaderRecord) {
        let (client, url) = (self.client.clone(), leader.url.clone());
        let probe =
            async move { client.is_responsive(&url).await || client.is_responsive(&url).await };
        self.reporter.record_failure(leader, probe);
    }

    async fn discover_leader(&self) -> Result<LeaderRecord> {
        let mut discovery_time = self.discovery_time.lock().await;
        if discovery_time.is_none_or(|time| time.elapsed() >= MIN_DISCOVERY_INTERVAL) {
            let (store, leader) = (self.store.clone(), self.leader.clone());
            let read_time = Some(Instant::now());
            *discovery_time = read_time;
            let read = tokio::spawn(async move {
                let result = read_leader(&store).await;
                let mut leader = leader.lock();
                match result {
                    Ok(record) if leader.read_time < read_time => {
                        *leader = KnownLeader { record, read_time }
                    }
                    Ok(_) => {}
                    Err(error) => tracing::debug!(%error, "cannot read the leader's lease"),
                }
            });
            let _ = tokio::time::timeout(DISCOVERY_TIMEOUT, read).await;
            *discovery_time = Some(Instant::now());
        }
        let leader = self
            .leader
            .lock()
            .record
            .clone()
            .filter(|leader| !leader.is_released);
        leader.ok_or_else(|| {
            Error::unavailable("no coordinator is leading, or the store is unreachable")
        })
    }
}

#[async_trait]
impl TableClient for LeaderClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let message = codec::encode(&LeaderRequest::Table(request));
        self.send_message(LEADER_PATH, message).await
    }
}

#[async_trait]
impl SegmentClient for LeaderClient {
    async fn index_rows(&self, request: SegmentRequest) -> Result<IndexedRows> {
        let message = codec::encode(&LeaderRequest::IndexRows(request));
        self.send_message(LEADER_PATH, message).await
    }
}
