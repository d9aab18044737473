//! The record of a run, stored as JSON Lines of [`Event`].

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::rows::{Columns, Filter, Metric, Row, TextColumn, deserialize_key};

/// Milliseconds: the Unix time at the start of the run, advanced by the monotonic clock.
pub type Time = u64;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Start { timers: Timers, metric: Metric },
    Exchange(Exchange),
    Fault(Fault),
}

/// The coordinator's flags of the same names.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timers {
    pub pin_ttl_ms: u64,
    pub cleanup_interval_ms: u64,
    pub orphan_timeout_ms: u64,
    pub version_retention_ms: u64,
}

impl Timers {
    /// The longest time for which an unused, superseded version may stay.
    pub fn get_expiry_limit_ms(self) -> u64 {
        (self.pin_ttl_ms * 3 / 2).max(self.version_retention_ms) + 2 * self.cleanup_interval_ms
    }

    /// The longest time for which an orphan may stay.
    pub fn get_orphan_limit_ms(self) -> u64 {
        self.orphan_timeout_ms + 3 * self.cleanup_interval_ms
    }
}

/// An injected fault, from just before its injection until its target answers again. Both times
/// are read from the clock of the client's machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fault {
    pub description: String,
    pub start: Time,
    pub end: Time,
    /// The URLs of the nodes that were down, or cut off from the client or the store. All others
    /// must serve every query.
    pub impaired_nodes: Vec<String>,
    /// The other query nodes, whose results must stay fresh. Any node that is not listed may be a
    /// coordinator, and forward the stale result of an impaired one.
    #[serde(default)]
    pub healthy_query_nodes: Vec<String>,
    /// Whether the store's clock was set, which shifts the retention time.
    #[serde(default)]
    pub changes_store_clock: bool,
    /// Whether the impaired nodes lost only the store, so that their caches must keep serving.
    #[serde(default)]
    pub is_store_outage: bool,
    /// Whether the impaired nodes ran without access to the store, whatever else they lost.
    /// `is_store_outage` implies it.
    #[serde(default)]
    pub blocks_store_access: bool,
    /// Whether the store refused writes, which fails the queries that must pin their version.
    #[serde(default)]
    pub blocks_store_writes: bool,
    /// Whether the impaired nodes lost their connections without closing them, as in a power loss.
    #[serde(default)]
    pub drops_connections: bool,
    /// For a fault of a worker, whether the leader listed a task for it just before.
    pub worker_held_task: Option<bool>,
    /// Whether a burst of requests permits any node to answer 429.
    #[serde(default)]
    pub is_overload: bool,
    /// The key of a committed file whose content was changed.
    pub damaged_path: Option<String>,
}

/// One HTTP request and its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub node: String,
    pub start: Time,
    pub end: Time,
    pub idempotency_key: Option<String>,
    pub request: Request,
    pub reply: Reply,
    /// Set if a reused connection was reset, so that `reply` is that of one repeat.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reset: Option<ConnectionReset>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ConnectionReset {
    /// The start of the last request that was answered on the connection.
    pub last_use: Time,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    CreateTable,
    DropTable,
    /// A delete of all rows, with a credential that does not permit it.
    DeleteWithoutPermission(Credential),
    Write(Write),
    /// A delete under the idempotency key of another, acknowledged delete.
    ReuseKey(Filter),
    OpenTransaction,
    UploadPart {
        transaction_id: String,
        index: usize,
        rows: Vec<Row>,
    },
    StartBuild(Vec<IndexName>),
    /// A build of [`ALL_INDEXES`] with `purge`.
    StartPurge,
    StartImport {
        source: String,
        rows: Vec<Row>,
    },
    /// A build of [`ALL_INDEXES`] that waits to be published.
    StageBuild,
    StartReplacement {
        source: String,
        rows: Vec<Row>,
        is_staged: bool,
        since_version: u64,
    },
    PublishBuild(String),
    RetryBuild(String),
    GetBuild(String),
    AbortBuild(String),
    Query(Query),
    GetTable,
    ListVersions,
    ListFiles,
    Verify,
    /// Sent once, like a query, so a healthy node must serve it.
    VerifyVersion(u64),
    /// A `verify` during which the file with this key is damaged.
    VerifyDamage(String),
    /// A listing of the table's objects, sent to the store.
    ListObjects,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Credential {
    Missing,
    Unknown,
    ReadOnly,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Write {
    Append(Vec<Row>),
    Commit {
        transaction_id: String,
        parts: Vec<Vec<Row>>,
    },
    Upsert(Vec<Row>),
    /// An upsert with `if_greater=row_id`.
    UpsertIfGreater(Vec<Row>),
    /// An update of these keys that omits all other columns, so it must keep every value.
    Update(Range<u64>),
    /// Adds a column that all later rows omit.
    AddColumn,
    Delete(Filter),
    Restore(u64),
    /// A restore with `indexes_only`.
    RestoreIndexes(u64),
    DropIndex(IndexName),
}

impl Write {
    pub(crate) fn can_share_version(&self) -> bool {
        matches!(
            self,
            Self::Append(_)
                | Self::Upsert(_)
                | Self::UpsertIfGreater(_)
                | Self::Update(_)
                | Self::Delete(_)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexName {
    Vector,
    Text,
    Scalar,
}

pub const ALL_INDEXES: [IndexName; 3] = [IndexName::Vector, IndexName::Text, IndexName::Scalar];

/// The `build_id` of each index of a version.
pub type Indexes = BTreeMap<IndexName, String>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub vector: Option<Vec<f32>>,
    pub exhaustive: bool,
    pub words: Option<Vec<u32>>,
    pub is_phrase: bool,
    pub filter: Option<Filter>,
    pub limit: usize,
    pub consistency: Consistency,
    /// `None` searches all text columns.
    pub text_column: Option<TextColumn>,
    pub returns_all_columns: bool,
    pub accepts_arrow: bool,
    #[serde(default)]
    pub staged_build: Option<String>,
}

impl Query {
    pub(crate) fn list_text_columns(&self) -> impl Iterator<Item = TextColumn> {
        let columns = [TextColumn::Title, TextColumn::Body].into_iter();
        columns.filter(|&column| self.text_column.is_none_or(|selected| selected == column))
    }
}

impl Request {
    pub fn is_build_submission(&self) -> bool {
        matches!(
            self,
            Self::StartBuild(_)
                | Self::StartPurge
                | Self::StageBuild
                | Self::StartImport { .. }
                | Self::StartReplacement { .. }
                | Self::RetryBuild(_)
        )
    }

    /// Returns the one version that the request reads, and must therefore pin.
    pub(crate) fn get_exact_version(&self) -> Option<u64> {
        match *self {
            Self::Query(Query {
                consistency: Consistency::Version(version),
                ..
            })
            | Self::VerifyVersion(version)
            | Self::Write(Write::Restore(version) | Write::RestoreIndexes(version)) => {
                Some(version)
            }
            _ => None,
        }
    }

    /// Whether a healthy node must serve the request on its first attempt.
    pub(crate) fn requires_availability(&self) -> bool {
        matches!(self, Self::Query(_) | Self::VerifyVersion(_))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    #[default]
    Bounded,
    Strong,
    MinVersion(u64),
    Version(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Written(Written),
    Transaction(String),
    PartUploaded,
    Dropped,
    Build(Build),
    Rows(QueryResult),
    Table(Table),
    Versions(Vec<VersionEntry>),
    Files(Files),
    Verified(Verification),
    Objects(Vec<String>),
    Error {
        status: u16,
        error: ApiError,
    },
    /// A connection error or the client's timeout.
    Lost(String),
    /// A body that does not have the documented form.
    Malformed(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    pub version: u64,
    pub row_count: Option<usize>,
    #[serde(default)]
    pub sequence: usize,
    /// Set if the reply was a 409 with this first result, which the restore of that version has undone.
    #[serde(default)]
    pub undoing_version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub build_id: String,
    pub state: BuildState,
    pub base_version: u64,
    pub committed_version: Option<u64>,
    pub error: Option<serde_json::Value>,
    /// Set if the reply was a 409 that named this build, which the restore of that version has undone.
    #[serde(default)]
    pub undoing_version: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BuildState {
    Running,
    Staged,
    Committed,
    Conflict,
    Aborted,
    Failed,
}

impl BuildState {
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Running | Self::Staged)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryResult {
    pub version: u64,
    pub indexes: Indexes,
    pub staleness_ms: u64,
    pub flat_scan_row_count: usize,
    pub rows: Vec<Hit>,
    /// One for each of `rows`, if the query has `returns_all_columns`.
    #[serde(default)]
    pub columns: Vec<Columns>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    #[serde(deserialize_with = "deserialize_key")]
    pub id: u64,
    pub row_id: u64,
    #[serde(rename = "_distance", skip_serializing_if = "Option::is_none")]
    pub distance: Option<f64>,
    #[serde(rename = "_score", skip_serializing_if = "Option::is_none")]
    pub score: Option<f32>,
}

impl Hit {
    pub fn get_row(self) -> Row {
        let Self { id, row_id, .. } = self;
        Row { id, row_id }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub version: u64,
    pub row_count: usize,
    pub indexes: Vec<TableIndex>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableIndex {
    pub name: IndexName,
    pub build_id: String,
    pub indexed_row_count: usize,
    pub unindexed_row_count: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionEntry {
    pub version: u64,
    pub operation: String,
    pub build_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Files {
    pub version: u64,
    pub files: Vec<File>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub path: String,
    /// Set for a data file with deleted rows.
    pub deletion_path: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verification {
    pub ok: bool,
    pub version: u64,
    pub errors: Vec<serde_json::Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApiError {
    pub code: String,
    pub message: String,
    pub retryable: bool,
}

impl Reply {
    /// Whether the request may or may not have taken effect, so that the client repeats it.
    pub fn is_indefinite(&self) -> bool {
        match self {
            Self::Lost(_) => true,
            Self::Error { error, .. } => error.retryable,
            _ => false,
        }
    }

    /// Returns the highest version that this reply proves to be committed.
    pub fn get_version(&self) -> Option<u64> {
        match self {
            Self::Written(written) => Some(written.version),
            Self::Build(build) => build.committed_version.or(Some(build.base_version)),
            Self::Rows(result) => Some(result.version),
            Self::Table(table) => Some(table.version),
            Self::Versions(entries) => entries.last().map(|entry| entry.version),
            Self::Files(files) => Some(files.version),
            Self::Verified(verification) => Some(verification.version),
            _ => None,
        }
    }

    pub fn has_status(&self, expected: u16) -> bool {
        matches!(self, Self::Error { status, .. } if *status == expected)
    }
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub timers: Timers,
    /// The metric of the table's vector index.
    pub metric: Metric,
    /// In the order of their replies.
    pub exchanges: Vec<Exchange>,
    pub faults: Vec<Fault>,
}

impl History {
    /// Merges the events of `paths`, such as a run's record and a separate list of its faults.
    pub fn read_files(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let mut history = Self::default();
        for path in paths.iter().map(AsRef::as_ref) {
            let describe = || format!("cannot read history {}", path.display());
            let file = std::fs::File::open(path).with_context(describe)?;
            for line in BufReader::new(file).lines() {
                let line = line.with_context(describe)?;
                match serde_json::from_str(&line).with_context(describe)? {
                    Event::Start { timers, metric } => {
                        (history.timers, history.metric) = (timers, metric)
                    }
                    Event::Exchange(exchange) => history.exchanges.push(exchange),
                    Event::Fault(fault) => history.faults.push(fault),
                }
            }
        }
        history.exchanges.sort_by_key(|exchange| exchange.end);
        Ok(history)
    }

    /// Returns the faults that overlap the interval from `start` to `end`.
    pub fn list_faults(&self, start: Time, end: Time) -> impl Iterator<Item = &Fault> {
        let faults = self.faults.iter();
        faults.filter(move |fault| fault.start <= end && start <= fault.end)
    }

    /// Returns the first exchange that acknowledged the drop of the table.
    pub fn find_drop(&self) -> Option<&Exchange> {
        let mut exchanges = self.exchanges.iter();
        exchanges.find(|exchange| exchange.reply == Reply::Dropped)
    }

    /// Whether a fault permits a result of `exchange` that is over 1 s stale.
    pub fn permits_staleness(&self, exchange: &Exchange) -> bool {
        /// Results must be fresh again this long after the store becomes reachable.
        const RECOVERY_TIME_MS: u64 = 1000;
        let start = exchange.start.saturating_sub(RECOVERY_TIME_MS);
        self.list_faults(start, exchange.end).any(|fault| {
            (exchange.start <= fault.end || fault.is_store_outage || fault.blocks_store_access)
                && !fault.impaired_nodes.is_empty()
                && !fault.healthy_query_nodes.contains(&exchange.node)
        })
    }

    /// Whether the node of `exchange` was impaired at any time during it.
    pub fn is_impaired(&self, exchange: &Exchange) -> bool {
        self.list_faults(exchange.start, exchange.end)
            .any(|fault| fault.impaired_nodes.contains(&exchange.node))
    }
}
