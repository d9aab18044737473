//! A cluster of real processes on this machine, as `stagedex up` runs it.

mod data_directory;
mod options;
mod plan;
mod process_info;
mod supervisor;

use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;

use self::data_directory::DataDirectory;
pub use self::options::{ClusterOptions, CommandHook};
use self::plan::{PortReservations, plan_cluster};
pub use self::process_info::{ClusterInfo, ProcessInfo, Role};
use self::supervisor::{Action, Operation, Request, Supervisor};
use crate::Secret;
use crate::client::Client;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const READINESS_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// A running cluster. Dropping it stops every process, and blocks until they have exited.
pub struct LocalCluster {
    info: Arc<Mutex<ClusterInfo>>,
    store_environment: Vec<(String, String)>,
    api_key: Option<Secret>,
    startup_timeout: Duration,
    waits_for_loading: bool,
    supervisor: Option<(mpsc::Sender<Request>, JoinHandle<()>)>,
    _ports: PortReservations,
}

impl LocalCluster {
    /// Starts every process and waits until the cluster is ready.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        ensure!(
            options.coordinator_count > 0,
            "a cluster needs at least 1 coordinator"
        );
        let directory = DataDirectory::open(&options.data_directory)?;
        let plan = plan_cluster(&options, &directory)?;
        let processes: Vec<_> = plan.processes.iter().map(|p| p.info.clone()).collect();
        let info = Arc::new(Mutex::new(ClusterInfo {
            url: plan.url,
            store: plan.store_url,
            processes: processes.clone(),
        }));
        let supervisor = Supervisor::new(plan.processes, directory, info.clone(), options.restart);
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("supervisor".into());
        let thread = thread.spawn(move || supervisor.run(receiver))?;
        let cluster = Self {
            info,
            store_environment: plan.store_environment,
            api_key: options.api_key,
            startup_timeout: options.startup_timeout,
            waits_for_loading: options.waits_for_loading,
            supervisor: Some((sender, thread)),
            _ports: plan.ports,
        };
        // Any order works, but this one spares each role the delay of a retry.
        for processes in processes.chunk_by(|left, right| left.role == right.role) {
            for process in processes {
                cluster.start_process(process).await?;
            }
            let role = processes[0].role;
            cluster
                .wait_for_processes(|process| process.role == role)
                .await?;
        }
        cluster.wait_for_registration().await?;
        cluster.send_action(Action::MarkReady).await?;
        Ok(cluster)
    }

    /// The main URL: the first query node, or a coordinator if there is none.
    pub fn get_url(&self) -> String {
        self.info.lock().url.clone()
    }

    pub fn get_store_url(&self) -> String {
        self.info.lock().store.clone()
    }

    /// The `AWS_*` variables that reach the cluster's file store; empty for an existing store.
    pub fn get_store_environment(&self) -> &[(String, String)] {
        &self.store_environment
    }

    /// Every process, running or not.
    pub fn list_processes(&self) -> Vec<ProcessInfo> {
        self.info.lock().processes.clone()
    }

    /// The processes of `role`, in the order of their indexes.
    pub fn list_role(&self, role: Role) -> Vec<ProcessInfo> {
        let mut processes = self.list_processes();
        processes.retain(|process| process.role == role);
        processes
    }

    /// Returns a client with the cluster's API key, for the query nodes and then the coordinators.
    pub fn create_client(&self) -> Client {
        let processes = [Role::QueryNode, Role::Coordinator].map(|role| self.list_role(role));
        let urls = processes.into_iter().flatten().filter_map(|p| p.url);
        self.create_client_for(urls)
    }

    /// Returns a client with the cluster's API key, for `urls` of this cluster's processes.
    pub fn create_client_for(&self, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Client {
        let client = Client::new(urls).expect("the URLs of a local cluster are valid");
        client.with_api_key(self.api_key.clone())
    }

    /// Starts `process` unless it is running. It does not wait for readiness.
    pub async fn start_process(&self, process: &ProcessInfo) -> Result<()> {
        self.send_request(process, Operation::Start).await
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill_process(&self, process: &ProcessInfo) -> Result<()> {
        self.send_request(process, Operation::Kill).await
    }

    /// Sends SIGTERM. It does not wait for the exit.
    pub async fn terminate_process(&self, process: &ProcessInfo) -> Result<()> {
        let operation = Operation::Signal(Signal::TERM);
        self.send_request(process, operation).await
    }

    /// Sends SIGSTOP.
    pub async fn pause_process(&self, process: &ProcessInfo) -> Result<()> {
        let operation = Operation::Signal(Signal::STOP);
        self.send_request(process, operation).await
    }

    /// Sends SIGCONT.
    pub async fn resume_process(&self, process: &ProcessInfo) -> Result<()> {
        let operation = Operation::Signal(Signal::CONT);
        self.send_request(process, operation).await
    }

    /// Waits until every running process answers `/readyz` and is known to the leader. If one exits meanwhile, the error
    /// quotes its log.
    pub async fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_processes(|process| process.pid.is_some())
            .await?;
        self.wait_for_registration().await
    }

    /// Waits until a leader answers and the cluster view lists every running worker and query node.
    async fn wait_for_registration(&self) -> Result<()> {
        let client = self
            .create_client()
            .with_request_timeout(READINESS_REQUEST_TIMEOUT);
        let poll = async {
            loop {
                let view = client.get_cluster().await?;
                let is_listed = |process: &ProcessInfo| match (process.role, process.pid) {
                    (Role::Worker, Some(pid)) => {
                        view.workers.iter().any(|worker| worker.pid == pid)
                    }
                    _ => true,
                };
                let processes = self.list_processes();
                let is_query_node = |p: &&ProcessInfo| p.role == Role::QueryNode && p.pid.is_some();
                if view.leader.is_some()
                    && processes.iter().all(is_listed)
                    && view.iterate_live_query_nodes().count()
                        >= processes.iter().filter(is_query_node).count()
                {
                    return Ok(());
                }
                tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            }
        };
        let timeout = self.startup_timeout;
        let result = tokio::time::timeout(timeout, poll).await;
        result.with_context(|| format!("the cluster view is incomplete after {timeout:?}"))?
    }

    async fn wait_for_processes(&self, is_selected: impl Fn(&ProcessInfo) -> bool) -> Result<()> {
        let mut deadline = Instant::now() + self.startup_timeout;
        for (position, process) in self.list_processes().into_iter().enumerate() {
            if !is_selected(&process) {
                continue;
            }
            let client = self
                .create_client_for([&process.metrics_url])
                .with_retry_timeout(Duration::ZERO)
                .with_request_timeout(READINESS_REQUEST_TIMEOUT);
            while let Err(error) = client.check_readiness().await {
                if self.info.lock().processes[position].pid.is_none() {
                    bail!("{process} exited{}", quote_log(&process));
                }
                if Instant::now() >= deadline {
                    let is_loading =
                        process.role == Role::QueryNode && error.get_status().is_some();
                    if self.waits_for_loading && is_loading {
                        tracing::info!(%process, %error, "still waiting");
                        deadline += self.startup_timeout;
                        continue;
                    }
                    let (timeout, log) = (self.startup_timeout, quote_log(&process));
                    bail!("{process} is not ready after {timeout:?}: {error}{log}");
                }
                tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn send_request(&self, process: &ProcessInfo, operation: Operation) -> Result<()> {
        self.send_action(Action::Control(process.role, process.index, operation))
            .await
    }

    async fn send_action(&self, action: Action) -> Result<()> {
        let (reply, result) = tokio::sync::oneshot::channel();
        let request = Request { action, reply };
        if let Some((sender, _)) = &self.supervisor {
            let _ = sender.send(request);
        }
        result.await.context("the supervisor thread has exited")?
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.supervisor.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

/// Returns the last lines of the log of `process`, as the suffix of an error message.
fn quote_log(process: &ProcessInfo) -> String {
    const LINE_COUNT: usize = 5;
    let log = std::fs::read(&process.log_path).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<_> = log.lines().collect();
    let tail = lines[lines.len().saturating_sub(LINE_COUNT)..].join("\n");
    format!("; {} ends with:\n{tail}", process.log_path.display())
}
