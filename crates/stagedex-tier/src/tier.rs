//! A query node's membership of the tier.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use parking_lot::{Mutex, RwLock};
use stagedex_core::Result;
use stagedex_core::memory::MemoryPool;
use stagedex_storage::Store;
use stagedex_table::{TableReader, VersionLease};
use tokio::sync::{Notify, OnceCell};

use crate::admission::Admission;
use crate::assigner::{check_first_assignment, run_assigner, run_assignment_fetches};
use crate::backend::Backend;
use crate::catalog::Catalog;
use crate::health::Impairment;
use crate::hedging::HedgePolicy;
use crate::loader::Loader;
use crate::node::{Node, run_reconciliations};
use crate::ownership::TierView;
use crate::pacing::run_pacing;
use crate::peer::Transport;
use crate::peers::Peers;
use crate::protocol::{Capacity, NodeAddress};
use crate::query_limit::QueryLimiter;
use crate::registration::run_renewals;
use crate::session::Session;

/// Below the 30 s that Kubernetes grants a process after SIGTERM.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(20);
/// Lets load balancers see that the node is not ready, and nodes that stop together see each other.
const MIN_DRAIN_DURATION: Duration = Duration::from_secs(1);
const DEREGISTRATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct TierOptions {
    /// Nodes with the same directory in the store form one tier.
    pub directory: String,
    /// The URL at which other processes reach this node.
    pub url: String,
    /// Whether `url` is the node's own socket on the loopback interface.
    pub has_loopback_url: bool,
    /// Nodes of one zone may fail together. Those without a zone count as one.
    pub zone: Option<Arc<str>>,
    pub transport: Arc<dyn Transport>,
    pub capacity: Capacity,
    /// For the tasks of other nodes' queries.
    pub memory: MemoryPool,
}

/// Its background tasks end when it is dropped.
pub struct Tier<B: Backend> {
    node: Arc<Node<B>>,
    tasks: Vec<RemoteHandle<()>>,
}

impl<B: Backend> Tier<B> {
    /// Registers the node. It loads its share in the background.
    ///
    /// If the store can be read but not written, as when it is full, the node starts as if its
    /// registration had expired, and registers later.
    pub async fn join(
        store: &Store,
        reader: TableReader,
        backend: Arc<B>,
        options: TierOptions,
    ) -> Result<Self> {
        let has_loopback_url = options.has_loopback_url;
        let node = Arc::new_cyclic(|node| create_node(node, store, reader, backend, options));
        let mut tier = Self {
            node: node.clone(),
            tasks: Vec::new(),
        };
        let (peers, own_peer) = (node.peers.clone(), node.own_peer.clone());
        let record = peers.create_record(&own_peer.address, has_loopback_url);
        match peers.write_own_record(&record).await {
            Err(error) if error.is_retryable() => {
                tracing::warn!(%error, "cannot register this node yet");
            }
            result => result?,
        }
        node.peers.discover_peers().await?;
        let spawn = |task: BoxFuture<'static, ()>| {
            let (task, handle) = task.remote_handle();
            store.environment().spawn(Box::pin(task));
            handle
        };
        tier.tasks.extend([
            spawn(Box::pin(run_renewals(peers, own_peer, record))),
            spawn(Box::pin(run_reconciliations(node.clone()))),
            spawn(Box::pin(run_assignment_fetches(node.clone()))),
            spawn(Box::pin(run_assigner(node.clone()))),
            spawn(Box::pin(check_first_assignment(node.clone()))),
            spawn(Box::pin(run_pacing(node.clone()))),
        ]);
        Ok(tier)
    }

    pub fn peers(&self) -> &Arc<Peers> {
        &self.node.peers
    }

    /// Whether the node's share at its start, and one replica of every assigned shard, has finished
    /// loading, and the node is neither ejected nor leaving. Later loading does not change it.
    pub fn is_ready(&self) -> bool {
        self.node.get_status().accepts_queries()
    }

    pub fn list_impairments(&self) -> Vec<Impairment> {
        Vec::from_iter(self.node.get_status().diagnosis.impairments.clone())
    }

    /// `deadline` is on the environment's clock.
    pub fn start_session(
        &self,
        table: &str,
        lease: &VersionLease,
        deadline: Duration,
    ) -> Session<B> {
        let table = self.node.catalog.get_table(table);
        Session {
            node: self.node.clone(),
            view: table.add_version(lease.record(), lease.manifest()),
            table,
            version: *lease.record(),
            staged_build: None,
            deadline,
            is_cache_only: false,
            answering_peers: Mutex::default(),
            permit: OnceCell::new(),
            times: Mutex::default(),
        }
    }

    /// Answers what a [`Transport`] sent. Errors are encoded in the response.
    pub async fn handle_request(&self, request: &[u8]) -> Bytes {
        self.node.handle_request(request).await
    }

    /// Waits until other nodes serve this one's shards, and deregisters it. It keeps answering.
    pub async fn leave(&self) {
        let (node, environment) = (&self.node, self.node.environment());
        node.update_status(|status| status.is_leaving = true);
        let start_time = environment.now();
        let handover = async {
            loop {
                node.reconciled.notified().await;
                let is_drained = environment.now() >= start_time + MIN_DRAIN_DURATION;
                let can_leave = |view: &Arc<TierView<B>>| {
                    !view.has_staying_node() || (is_drained && view.is_handed_over())
                };
                if node.view.read().iter().all(can_leave) {
                    return;
                }
            }
        };
        if environment
            .timeout(HANDOVER_TIMEOUT, handover)
            .await
            .is_none()
        {
            tracing::warn!("leaving before other nodes have loaded this node's shards");
        }
        // If this fails, the other nodes delete the record once it has expired.
        let deletion = node.peers.delete_own_record(&node.own_peer.address);
        environment.timeout(DEREGISTRATION_TIMEOUT, deletion).await;
    }
}

impl<B: Backend> Drop for Tier<B> {
    fn drop(&mut self) {
        self.node.peers.stop_tasks();
    }
}

fn create_node<B: Backend>(
    node: &Weak<Node<B>>,
    store: &Store,
    reader: TableReader,
    backend: Arc<B>,
    options: TierOptions,
) -> Node<B> {
    let (environment, capacity) = (store.environment(), options.capacity);
    let address = NodeAddress {
        url: options.url.clone(),
        instance_id: environment.generate_random(),
        zone: options.zone,
        release: stagedex_core::RELEASE.into(),
    };
    let transport = Arc::new(LoopbackTransport {
        url: options.url,
        node: node.clone(),
        remote: options.transport,
    });
    let peers = Peers::start(store, &options.directory, transport, Some(address.clone()));
    let thread_count = capacity.thread_count;
    let node = Node {
        memory: options.memory,
        own_peer: peers.add_peer(&address),
        catalog: Catalog::new(reader, backend.clone(), environment.clone()),
        loader: Arc::new(Loader::new(backend.clone(), environment.clone(), capacity)),
        query_limiter: Arc::new(QueryLimiter::new(
            environment,
            peers.metrics(),
            thread_count,
        )),
        admission: Admission::new(environment, peers.metrics(), thread_count),
        backend,
        peers,
        hedge_policy: HedgePolicy::default(),
        query_samples: Default::default(),
        read_columns: Default::default(),
        status_lock: Mutex::default(),
        status_changed: Notify::new(),
        assignment: RwLock::default(),
        is_assignment_checked: AtomicBool::new(false),
        view: RwLock::default(),
        reconciled: Notify::new(),
        store_recovery_time: Mutex::default(),
    };
    node.update_status(|status| status.capacity = capacity);
    node
}

/// Answers a node's requests to itself without the network.
struct LoopbackTransport<B: Backend> {
    url: String,
    node: Weak<Node<B>>,
    remote: Arc<dyn Transport>,
}

#[async_trait]
impl<B: Backend> Transport for LoopbackTransport<B> {
    async fn send_request(&self, url: &str, request: Bytes, is_large: bool) -> Result<Bytes> {
        if url == self.url
            && let Some(node) = self.node.upgrade()
        {
            // Unboxed, this large future would be allocated for every request to another node too.
            return Ok(Box::pin(node.handle_request(&request)).await);
        }
        self.remote.send_request(url, request, is_large).await
    }

    async fn is_address_vacant(&self, url: &str) -> bool {
        self.remote.is_address_vacant(url).await
    }
}
