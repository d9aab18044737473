//! A table's metadata as format 1 stored it, and its conversions to the current types.
//!
//! The encoding is positional, so these definitions never change, and neither may the identifiers
//! that they contain. A version of a later format may share chunks of format 1.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::format_1::{Error, Fragment, IndexSpec, List, Schema, Segment};
use stagedex_core::{Result, codec};
use stagedex_storage::Payload;

use super::{MetadataObject, archive, manifest_record};
use crate::{Fingerprint, ObjectId, SegmentId, TransactionId, VersionId};

/// The logs of builds and the records of parts have no decoder of format 1.
const ABORT_CAUSE: &str = "it was open during the upgrade from storage format 1; retry it";

/// Removes the length prefix that format 1 gave the payload of an immutable object.
pub(super) fn unwrap_object(mut payload: Payload) -> Result<Payload> {
    if payload.format_version == 1 {
        payload.bytes = codec::decode(&payload.bytes)?;
    }
    Ok(payload)
}

impl MetadataObject for Vec<Arc<stagedex_core::Fragment>> {
    type Format1 = List<Fragment>;
}

impl MetadataObject for stagedex_core::Segment {
    type Format1 = Segment;
}

impl MetadataObject for manifest_record::ManifestRecord {
    type Format1 = ManifestRecord;
}

impl MetadataObject for archive::ArchiveRecord {
    type Format1 = ArchiveRecord;
}

impl MetadataObject for Vec<crate::VersionRecord> {
    type Format1 = List<VersionRecord>;
}

impl MetadataObject for Vec<crate::Outcome> {
    type Format1 = List<Outcome>;
}

/// Returns the encoded head `payload` with the sequence number and the pins of `next`. The rest is
/// copied, because [`crate::Head`] lacks the open transactions, which a leader of format 1 still needs.
pub(super) fn replace_pins(payload: &[u8], next: &crate::Head) -> Result<Payload> {
    let (mut prefix, remainder) = codec::decode_prefix::<HeadPrefix>(payload)?;
    prefix.sequence = next.sequence;
    prefix.pins.clone_from(&next.pins);
    Ok(Payload {
        format_version: 1,
        bytes: [&codec::encode(&prefix), remainder].concat().into(),
    })
}

/// The fields of a head up to the last that a pin changes.
#[derive(Serialize, Deserialize)]
struct HeadPrefix {
    name: String,
    sequence: u64,
    epoch: u64,
    leader_id: u64,
    pin_ttl: Duration,
    max_pin_ttl: Duration,
    next_transaction_number: u64,
    next_fragment_id: u32,
    next_serial: u64,
    latest: Option<VersionRecord>,
    expiry_serial: u64,
    held_serials: BTreeSet<u64>,
    pins: BTreeMap<u64, u64>,
}

#[derive(Deserialize)]
pub(super) struct Head {
    prefix: HeadPrefix,
    transactions: Vec<(TransactionId, Transaction)>,
    recent_versions: List<VersionRecord>,
    recent_outcomes: List<Outcome>,
    archive: Option<ObjectId>,
}

/// The result has no open transaction. A leader fences a table before it acts on it, and that swap
/// makes the aborts durable.
impl From<Head> for crate::Head {
    fn from(stored: Head) -> Self {
        let (prefix, transactions) = (stored.prefix, stored.transactions.into_iter());
        let mut head = Self {
            name: prefix.name,
            sequence: prefix.sequence,
            epoch: prefix.epoch,
            leader_id: prefix.leader_id,
            pin_ttl: prefix.pin_ttl,
            max_pin_ttl: prefix.max_pin_ttl,
            next_transaction_number: prefix.next_transaction_number,
            next_fragment_id: prefix.next_fragment_id,
            next_serial: prefix.next_serial,
            latest: prefix.latest.map(Into::into),
            expiry_serial: prefix.expiry_serial,
            held_serials: prefix.held_serials,
            pins: prefix.pins,
            transactions: transactions.map(|(id, open)| (id, open.into())).collect(),
            recent_versions: stored.recent_versions.into(),
            recent_outcomes: stored.recent_outcomes.into(),
            archive: stored.archive,
            ..Self::default()
        };
        head.erase_legacy_causes();
        head.abort_transactions(ABORT_CAUSE);
        head
    }
}

#[derive(Serialize, Deserialize)]
enum Operation {
    Create,
    Append,
    Upsert,
    Delete,
    Build,
    AutoIndex,
    Restore,
    Drop,
    Import,
}

impl From<Operation> for crate::Operation {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::Create => Self::Create,
            Operation::Append => Self::Append,
            Operation::Upsert => Self::Upsert,
            Operation::Delete => Self::Delete,
            Operation::Build => Self::Build,
            Operation::AutoIndex => Self::AutoIndex,
            Operation::Restore => Self::Restore,
            Operation::Drop => Self::Drop,
            Operation::Import => Self::Import,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionRecord {
    id: VersionId,
    operation: Operation,
    build_id: Option<TransactionId>,
    timestamp_ms: u64,
    manifest: ObjectId,
}

impl From<VersionRecord> for crate::VersionRecord {
    fn from(record: VersionRecord) -> Self {
        Self {
            id: record.id,
            operation: record.operation.into(),
            build_id: record.build_id,
            timestamp_ms: record.timestamp_ms,
            manifest: record.manifest,
        }
    }
}

#[derive(Deserialize)]
struct Transaction {
    id: TransactionId,
    operation: Operation,
    base: Option<VersionRecord>,
    key_hash: Option<Fingerprint>,
    fingerprint: Option<Fingerprint>,
    description: Bytes,
}

impl From<Transaction> for crate::Transaction {
    fn from(stored: Transaction) -> Self {
        Self {
            id: stored.id,
            operation: stored.operation.into(),
            base: stored.base.map(Into::into),
            key_hash: stored.key_hash,
            fingerprint: stored.fingerprint,
            description: stored.description,
            format_version: 1,
            staging: None,
            since_serial: None,
        }
    }
}

#[derive(Deserialize)]
enum Rejection {
    Conflict(String),
    Aborted(String),
    Failed(Error),
}

#[derive(Deserialize)]
pub(crate) struct Outcome {
    transaction: Transaction,
    result: Result<(VersionId, u64), Rejection>,
    summary: Bytes,
}

impl From<Outcome> for crate::Outcome {
    fn from(outcome: Outcome) -> Self {
        let result = match outcome.result {
            Ok((version, row_count)) => Ok(crate::Committed {
                version,
                row_count,
                sequence: 0,
                undone_version_count: 0,
            }),
            Err(Rejection::Conflict(cause)) => Err(crate::Rejection::Conflict(cause)),
            Err(Rejection::Aborted(cause)) => Err(crate::Rejection::Aborted(cause)),
            Err(Rejection::Failed(error)) => Err(crate::Rejection::Failed(error.into_current())),
        };
        Self {
            transaction: outcome.transaction.into(),
            result: result.map_err(crate::Rejection::shorten_message),
            summary: outcome.summary,
            writes: crate::WriteRecords::default(),
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct ArchiveRecord(Vec<(u64, ObjectId)>, Vec<ObjectId>, Vec<ObjectId>);

impl From<ArchiveRecord> for archive::ArchiveRecord {
    fn from(ArchiveRecord(versions, build_outcomes, other_outcomes): ArchiveRecord) -> Self {
        Self {
            write_times_ms: Vec::new(),
            versions,
            build_outcomes,
            other_outcomes,
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct ManifestRecord {
    version: VersionId,
    schema: Schema,
    auto_index: bool,
    next_fragment_id: u32,
    row_version: u64,
    restore_version: u64,
    fragment_chunks: Vec<ObjectId>,
    inline_fragments: List<Fragment>,
    indexes: List<IndexRecord>,
}

impl From<ManifestRecord> for manifest_record::ManifestRecord {
    fn from(stored: ManifestRecord) -> Self {
        Self {
            version: stored.version,
            schema: Arc::new(stored.schema.into()),
            auto_index: stored.auto_index,
            replica_count: crate::Manifest::get_default_replica_count(),
            next_fragment_id: stored.next_fragment_id,
            row_version: stored.row_version,
            write_version: None,
            restore_version: stored.restore_version,
            erasure: Default::default(),
            fragment_chunks: stored.fragment_chunks,
            inline_fragments: stored.inline_fragments.into(),
            deletion_log: None,
            log_positions: Vec::new(),
            deletion_hash: None,
            indexes: stored.indexes.into(),
            chunk_hashes: Vec::new(),
            commit: None,
        }
    }
}

#[derive(Deserialize)]
struct IndexRecord {
    spec: IndexSpec,
    build_id: TransactionId,
    build_version: u64,
    segments: Vec<(SegmentId, ObjectId)>,
}

impl From<IndexRecord> for manifest_record::IndexRecord {
    fn from(index: IndexRecord) -> Self {
        Self {
            spec: Arc::new(index.spec.into()),
            build_id: index.build_id,
            build_version: index.build_version,
            creation_version: index.build_version,
            segments: index.segments,
        }
    }
}
