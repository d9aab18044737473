//! The repair of a table's head and archive.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RepairRequest {
    /// Whether to report what a repair would do, and change nothing.
    #[serde(default)]
    pub dry_run: bool,
    /// The candidate whose content the table gets. Required if a dry run gives `needs_manifest`.
    pub manifest: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RepairResponse {
    /// `intact` or `repaired`. A dry run of a damaged table gives `repairable` or `needs_manifest`.
    pub state: String,
    /// The damage that was found.
    pub errors: Vec<String>,
    /// The manifests that may have been the latest, newest first. Empty if the head's content is known.
    pub candidates: Vec<ManifestCandidate>,
    /// The latest version after the repair. Null for `intact`, `needs_manifest` and a dropped table.
    pub version: Option<u64>,
    /// What the repair does not recover.
    pub losses: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ManifestCandidate {
    pub manifest: String,
    pub version: u64,
    /// May be null if release 0.4.0 or earlier wrote the manifest.
    pub operation: Option<String>,
    /// When the store received the manifest, in RFC 3339.
    pub timestamp: String,
    pub row_count: u64,
    /// Whether another object proves its commit. Otherwise its write may have failed.
    pub is_committed: bool,
    /// How many of its files the store lacks.
    pub missing_file_count: u64,
}
