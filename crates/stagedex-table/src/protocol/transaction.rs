//! Open transactions, the outcomes of closed ones, and the records of versions.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use stagedex_core::{Error, Result};

use super::grouped_writes::truncate_fingerprint;
use crate::{Fingerprint, ObjectId, TransactionId, VersionId, WriteRecords};

/// A stored message keeps this many bytes of its start and of its end.
const MESSAGE_END_BYTES: usize = 1000;
const OMISSION_MARK: &str = " ... ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Create,
    Append,
    Upsert,
    Delete,
    Build,
    AutoIndex,
    Restore,
    Drop,
    /// A write whose fragments the tasks of a build write. Its version has the operation of its mode.
    Import,
    DropIndex,
    Update,
    AddColumn,
    /// A group of row writes. Its version has their operation, unless they differ.
    Write,
    /// Only of a version: an import has replaced all rows.
    Replace,
}

impl Operation {
    /// Returns the name in the HTTP API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Create => "create",
            Self::Append => "append",
            Self::Upsert => "upsert",
            Self::Delete => "delete",
            Self::Build => "build",
            Self::AutoIndex => "auto_index",
            Self::Restore => "restore",
            Self::Drop => "drop",
            Self::Import => "import",
            Self::DropIndex => "drop_index",
            Self::Update => "update",
            Self::AddColumn => "add_column",
            Self::Write => "write",
            Self::Replace => "replace",
        }
    }

    /// Returns the key by which a repeat is found. Creations have their own set of keys.
    pub(super) fn qualify_key(self, key_hash: Fingerprint) -> Fingerprint {
        match self {
            Self::Create => Fingerprint::compute(&[b"\0create", &key_hash.0[..]].concat()),
            _ => key_hash,
        }
    }

    /// Whether the operation is one of the writes that can form a group, or such a group.
    pub fn is_row_write(self) -> bool {
        matches!(
            self,
            Self::Append | Self::Upsert | Self::Update | Self::Delete | Self::Write
        )
    }

    /// Whether a version with this operation has written rows.
    pub(crate) fn writes_rows(self) -> bool {
        self.is_row_write() || self == Self::Replace
    }

    /// Whether the coordinator runs the operation, which therefore has no writer to time out.
    pub fn is_scheduled(self) -> bool {
        self.is_listed_build() || self == Self::AutoIndex
    }

    /// Whether clients see the transaction among the table's builds.
    pub fn is_listed_build(self) -> bool {
        matches!(self, Self::Build | Self::Import)
    }

    /// Whether the operation may read versions after its base, and so holds those too.
    pub fn reads_later_versions(self) -> bool {
        matches!(
            self,
            Self::Build
                | Self::AutoIndex
                | Self::Import
                | Self::Append
                | Self::Upsert
                | Self::Update
                | Self::Delete
                | Self::Restore
                | Self::Write
        )
    }
}

/// Describes a version and locates its manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionRecord {
    pub id: VersionId,
    pub operation: Operation,
    /// The build that committed the version, or whose index `auto_index` extended.
    pub build_id: Option<TransactionId>,
    /// The leader's wall-clock time in milliseconds since the Unix epoch. It can only delay an expiry.
    pub timestamp_ms: u64,
    pub manifest: ObjectId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transaction {
    pub id: TransactionId,
    pub operation: Operation,
    /// The latest version when the transaction opened. Only `Create` has none.
    pub base: Option<VersionRecord>,
    /// The hash of the idempotency key.
    pub key_hash: Option<Fingerprint>,
    /// The hash of the request body. The key is bound to the transaction once this is set.
    pub fingerprint: Option<Fingerprint>,
    /// Defined by the writer, such as a build's request.
    pub description: Bytes,
    /// The storage format of `description`, and of the `summary` of the outcome.
    pub format_version: u16,
    /// Set once a build has been staged.
    #[serde(default)]
    pub staging: Option<Box<crate::Staging>>,
    /// For an import that commits a [`crate::Resolution`], the first of the versions that it holds.
    #[serde(default)]
    pub since_serial: Option<u64>,
}

impl Transaction {
    /// Whether its commit has new segments of stored fragments, which `auto_index` must not compact.
    pub fn rebuilds_stored_rows(&self) -> bool {
        self.operation == Operation::Build || self.since_serial.is_some()
    }

    /// Returns the serial of the first version that the transaction holds.
    pub(super) fn get_held_serial(&self) -> Option<u64> {
        self.since_serial.or(self.base.map(|base| base.id.serial()))
    }

    pub fn get_bound_key(&self) -> Option<Fingerprint> {
        let key_hash = self.fingerprint.and(self.key_hash)?;
        Some(self.operation.qualify_key(key_hash))
    }

    /// Fails if a request that repeats this transaction's key differs from the first request.
    pub(crate) fn check_repeat(
        &self,
        operation: Operation,
        fingerprint: Option<Fingerprint>,
    ) -> Result<()> {
        let fingerprints = self.fingerprint.zip(fingerprint);
        let is_equal = |(first, other)| first == other || first == truncate_fingerprint(other);
        if operation == self.operation && fingerprints.is_none_or(is_equal) {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "the Idempotency-Key was already used for a different {} request",
            self.operation.as_str()
        )))
    }
}

/// The result of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Committed {
    /// The new version. For a drop, the table's last version.
    pub version: VersionId,
    /// The number of rows written or deleted.
    pub row_count: u64,
    /// The index among the writes that share the version.
    #[serde(default)]
    pub sequence: u32,
    /// For a restore, the number of versions with row writes that it has undone.
    #[serde(default)]
    pub undone_version_count: u32,
}

/// Why a transaction closed without a commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rejection {
    /// Another commit won. The message names it.
    Conflict(String),
    Aborted(String),
    Failed(Error),
}

impl Rejection {
    fn get_message(&self) -> &str {
        match self {
            Self::Conflict(message) | Self::Aborted(message) => message,
            Self::Failed(error) => &error.message,
        }
    }

    /// Omits the middle of a long message. Every leader holds the messages of all outcomes.
    pub(crate) fn shorten_message(mut self) -> Self {
        let (Self::Conflict(message)
        | Self::Aborted(message)
        | Self::Failed(Error { message, .. })) = &mut self;
        if message.len() > 2 * MESSAGE_END_BYTES + OMISSION_MARK.len() {
            let start = &message[..message.floor_char_boundary(MESSAGE_END_BYTES)];
            let end = &message[message.ceil_char_boundary(message.len() - MESSAGE_END_BYTES)..];
            *message = [start, end].join(OMISSION_MARK);
        }
        self
    }

    pub fn to_error(&self) -> Error {
        match self {
            Self::Conflict(message) => Error::conflict(message),
            Self::Aborted(cause) => {
                Error::conflict(format!("the transaction was aborted: {cause}"))
            }
            Self::Failed(error) => error.clone(),
        }
    }
}

/// The final state of a transaction, which never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outcome {
    pub transaction: Transaction,
    #[serde(deserialize_with = "deserialize_result")]
    pub result: Result<Committed, Rejection>,
    /// Defined by the writer, such as a build's final counters. Empty after a drop or a timeout.
    pub summary: Bytes,
    /// The writes of a committed group.
    #[serde(default)]
    pub writes: WriteRecords,
}

/// Earlier releases stored messages of any length. Each is shortened before the next is decoded.
fn deserialize_result<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Result<Committed, Rejection>, D::Error> {
    let result = Result::<Committed, Rejection>::deserialize(deserializer)?;
    Ok(result.map_err(Rejection::shorten_message))
}

impl Outcome {
    /// Returns the size of the fields whose length varies.
    pub(crate) fn count_bytes(&self) -> usize {
        let message = self
            .result
            .as_ref()
            .err()
            .map_or("", Rejection::get_message);
        self.transaction.description.len()
            + self.summary.len()
            + message.len()
            + self.writes.count_bytes()
    }

    /// Like [`Self::count_bytes`] for a build, and otherwise 0.
    pub(super) fn count_build_bytes(&self) -> usize {
        self.count_bytes() * usize::from(self.transaction.operation.is_listed_build())
    }

    /// An append in parts that ends without a commit releases its key, like any other failed write.
    pub fn get_bound_key(&self) -> Option<Fingerprint> {
        let is_released = self.result.is_err() && !self.transaction.operation.is_scheduled();
        self.transaction.get_bound_key().filter(|_| !is_released)
    }

    /// Returns the outcome that `key` is bound to: this one, or that of one of `writes`.
    pub fn resolve_key(&self, key: Fingerprint) -> Option<Self> {
        if self.get_bound_key() == Some(key) {
            return Some(self.clone());
        }
        let write = self.writes.find_record(key)?;
        Some(Self {
            transaction: Transaction {
                operation: write.operation,
                key_hash: Some(key),
                fingerprint: Some(write.fingerprint),
                ..self.transaction.clone()
            },
            result: Ok(Committed {
                version: self.result.as_ref().ok()?.version,
                row_count: write.row_count.into(),
                sequence: write.sequence,
                undone_version_count: 0,
            }),
            summary: Bytes::new(),
            writes: WriteRecords::default(),
        })
    }

    /// Returns the incarnation that the transaction acted on. A failed creation has none.
    pub fn get_incarnation(&self) -> Option<u64> {
        let created = self.result.as_ref().ok().map(|committed| committed.version);
        let version = self.transaction.base.map(|base| base.id).or(created);
        version.map(|version| version.incarnation)
    }

    pub fn to_result(&self) -> Result<Committed> {
        self.result.clone().map_err(|cause| cause.to_error())
    }

    /// Returns the response to a repeated request whose body has `fingerprint`.
    pub fn replay_result(&self, fingerprint: Fingerprint) -> Result<Committed> {
        let first = &self.transaction;
        first.check_repeat(first.operation, Some(fingerprint))?;
        self.to_result()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TransactionState {
    Open(Transaction),
    Closed(Outcome),
}

impl TransactionState {
    pub fn transaction(&self) -> &Transaction {
        match self {
            Self::Open(transaction) | Self::Closed(Outcome { transaction, .. }) => transaction,
        }
    }
}
