//! The configuration of a local cluster.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use super::{ProcessInfo, Role};
use crate::Secret;

/// Edits the command of one process.
pub type CommandHook = Arc<dyn Fn(&ProcessInfo, &mut Command) + Send + Sync>;

#[derive(Clone)]
pub struct ClusterOptions {
    /// The `stagedex` binary.
    pub executable: PathBuf,
    pub data_directory: PathBuf,
    pub worker_count: usize,
    pub query_node_count: usize,
    pub coordinator_count: usize,
    /// The port of the main URL, or 0 for a free one. All other ports are free ones.
    pub port: u16,
    /// An existing store. `None` starts a file store in the data directory.
    pub store_url: Option<String>,
    /// The number of file stores, over which keys are spread; at least 1.
    pub file_store_count: usize,
    /// Whether a process that exits is started again.
    pub restart: bool,
    pub api_key: Option<Secret>,
    pub read_api_key: Option<Secret>,
    /// Generated if `api_key` is set and this is not.
    pub cluster_key: Option<Secret>,
    /// Extra flags for each role. They override the computed ones, such as `--threads`.
    pub flags: BTreeMap<Role, Vec<String>>,
    /// Extra environment variables for every process.
    pub environment: Vec<(String, String)>,
    /// Each is called once for each process, the store first, before any process starts.
    pub command_hooks: Vec<CommandHook>,
    pub startup_timeout: Duration,
    /// Whether a query node that answers, but is still loading, may exceed `startup_timeout`.
    pub waits_for_loading: bool,
}

impl ClusterOptions {
    /// Two workers and one of each other role, on free ports, without restarts.
    pub fn new(executable: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            data_directory: data_directory.into(),
            worker_count: 2,
            query_node_count: 1,
            coordinator_count: 1,
            port: 0,
            store_url: None,
            file_store_count: 1,
            restart: false,
            api_key: None,
            read_api_key: None,
            cluster_key: None,
            flags: BTreeMap::new(),
            environment: Vec::new(),
            command_hooks: Vec::new(),
            startup_timeout: Duration::from_secs(60),
            waits_for_loading: false,
        }
    }

    #[must_use]
    pub fn with_flags<S: Into<String>>(
        mut self,
        role: Role,
        flags: impl IntoIterator<Item = S>,
    ) -> Self {
        let flags = flags.into_iter().map(Into::into);
        self.flags.entry(role).or_default().extend(flags);
        self
    }
}
