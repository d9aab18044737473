//! The description of a cluster's processes, which `cluster.json` holds.

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Store,
    Coordinator,
    QueryNode,
    Worker,
}

impl Role {
    /// The subcommand that runs this role.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Coordinator => "coordinator",
            Self::QueryNode => "query-node",
            Self::Worker => "worker",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessInfo {
    pub role: Role,
    /// The process's number within its role. A restart keeps it, and the URLs too.
    pub index: usize,
    /// `None` while the process is not running.
    pub pid: Option<u32>,
    /// `None` for a worker.
    pub url: Option<String>,
    /// The base URL of the process's probes, `/metrics` and `/metrics.json`.
    pub metrics_url: String,
    pub log_path: PathBuf,
    pub start_count: u32,
}

impl fmt::Display for ProcessInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.role.as_str(), self.index)
    }
}

/// The content of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterInfo {
    pub url: String,
    pub store: String,
    pub processes: Vec<ProcessInfo>,
}
