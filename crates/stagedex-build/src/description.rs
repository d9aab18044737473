//! The `description` of a build's transaction, from which any leader can plan it.

use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stagedex_core::{IndexSpec, Result, codec};
use stagedex_table::Transaction;

use crate::{BuildRequest, ImportRequest, PublishMode, format_1};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BuildDescription<Request> {
    /// For `auto_index`, an empty `BuildRequest`.
    pub request: Request,
    /// The indexes that `request` named, with the options that they had at its submission.
    pub resolved_indexes: Vec<IndexSpec>,
    /// Unix time, for display only.
    pub submitted_at: Duration,
}

impl<Request: StoredRequest> BuildDescription<Request> {
    pub fn decode(transaction: &Transaction) -> Result<Self> {
        let Transaction {
            format_version,
            description,
            ..
        } = transaction;
        codec::decode_versioned::<(Request::Format1, Duration), _>(*format_version, description)
    }
}

impl<Request: StoredRequest> From<(Request::Format1, Duration)> for BuildDescription<Request> {
    fn from((request, submitted_at): (Request::Format1, Duration)) -> Self {
        Self {
            request: request.into(),
            resolved_indexes: Vec::new(),
            submitted_at,
        }
    }
}

pub(crate) trait StoredRequest: Serialize + DeserializeOwned {
    /// The type that format 1 stored.
    type Format1: DeserializeOwned + Into<Self>;

    fn is_purge(&self) -> bool {
        false
    }

    /// Returns the bytes that identify a repeat of the request, also one of an earlier release.
    fn encode_identity(&self) -> Bytes {
        codec::encode_stored(self)
    }
}

impl StoredRequest for BuildRequest {
    type Format1 = format_1::BuildRequest;

    fn is_purge(&self) -> bool {
        self.purge
    }

    fn encode_identity(&self) -> Bytes {
        #[derive(Serialize)]
        struct Identity<'a> {
            indexes: &'a [crate::IndexDefinition],
            task_row_count: Option<u64>,
            shard_count: Option<u32>,
            purge: bool,
            #[serde(skip_serializing_if = "Option::is_none")]
            replica_count: Option<u32>,
            #[serde(skip_serializing_if = "PublishMode::is_auto")]
            publish: PublishMode,
            #[serde(skip_serializing_if = "Option::is_none")]
            staged_timeout_ms: Option<u64>,
        }
        let Self {
            ref indexes,
            task_row_count,
            shard_count,
            purge,
            replica_count,
            publish,
            staged_timeout_ms,
        } = *self;
        codec::encode_stored(&Identity {
            indexes,
            task_row_count,
            shard_count,
            purge,
            replica_count,
            publish,
            staged_timeout_ms,
        })
    }
}

impl StoredRequest for ImportRequest {
    type Format1 = format_1::ImportRequest;
}
