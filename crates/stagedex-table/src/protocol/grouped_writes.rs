//! The identities and results of the row writes that share one transaction.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Fingerprint, Operation};

/// The stored code of an operation is its index.
const OPERATIONS: [Operation; 4] = [
    Operation::Append,
    Operation::Upsert,
    Operation::Update,
    Operation::Delete,
];
/// Among the most keys that a table holds, a new key has a false match with probability 2^-56.
const KEY_HASH_BYTES: usize = 10;
/// It is compared only with that of a request with the same key.
const FINGERPRINT_BYTES: usize = 5;
const RECORD_BYTES: usize = KEY_HASH_BYTES + FINGERPRINT_BYTES + size_of::<u8>() + size_of::<u32>();

/// One copy of a write that a node has forwarded to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupedWrite {
    /// The hash of the idempotency key.
    pub key_hash: Fingerprint,
    /// The hash of the request body.
    pub fingerprint: Fingerprint,
    /// An append, an upsert, an update or a delete.
    pub operation: Operation,
    /// The `row_count` of the response.
    pub row_count: u32,
    /// A [`crate::Head::next_transaction_number`] that the node knew before it sent the copy.
    pub fencing_token: u64,
}

/// What a committed group records of one write.
pub(super) struct WriteRecord {
    pub sequence: u32,
    /// Truncated by [`truncate_fingerprint`].
    pub fingerprint: Fingerprint,
    pub operation: Operation,
    pub row_count: u32,
}

pub(super) fn truncate_fingerprint(mut fingerprint: Fingerprint) -> Fingerprint {
    fingerprint.0[FINGERPRINT_BYTES..].fill(0);
    fingerprint
}

/// Returns the start of a key hash, or of a record.
pub(super) fn get_key_prefix(mut bytes: &[u8]) -> u32 {
    bytes.get_u32_le()
}

/// Returns the operation that all `writes` have, or else [`Operation::Write`].
pub(super) fn get_common_operation(writes: &[GroupedWrite]) -> Operation {
    match writes {
        [first, others @ ..] if others.iter().all(|it| it.operation == first.operation) => {
            first.operation
        }
        _ => Operation::Write,
    }
}

/// The writes of a committed group in the order of their `sequence`. They are packed, because a leader
/// holds millions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteRecords(Bytes);

impl WriteRecords {
    pub fn new(writes: &[GroupedWrite]) -> Self {
        let mut records = Vec::with_capacity(writes.len() * RECORD_BYTES);
        for write in writes {
            let code = OPERATIONS.iter().position(|&it| it == write.operation);
            records.put_slice(&write.key_hash.0[..KEY_HASH_BYTES]);
            records.put_slice(&write.fingerprint.0[..FINGERPRINT_BYTES]);
            records.put_u8(code.unwrap_or(OPERATIONS.len()) as u8);
            records.put_u32_le(write.row_count);
        }
        Self(records.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn iterate_key_prefixes(&self) -> impl Iterator<Item = u32> {
        self.list_records().iter().map(|it| get_key_prefix(it))
    }

    pub(super) fn find_record(&self, key_hash: Fingerprint) -> Option<WriteRecord> {
        let mut records = (0..).zip(self.list_records());
        let (sequence, record) =
            records.find(|(_, it)| it[..KEY_HASH_BYTES] == key_hash.0[..KEY_HASH_BYTES])?;
        let (mut record, mut fingerprint) = (&record[KEY_HASH_BYTES..], Fingerprint([0; 16]));
        record.copy_to_slice(&mut fingerprint.0[..FINGERPRINT_BYTES]);
        let operation = OPERATIONS.get(usize::from(record.get_u8()));
        Some(WriteRecord {
            sequence,
            fingerprint,
            operation: *operation.unwrap_or(&Operation::Write),
            row_count: record.get_u32_le(),
        })
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.0.len()
    }

    fn list_records(&self) -> &[[u8; RECORD_BYTES]] {
        self.0.as_chunks().0
    }
}
