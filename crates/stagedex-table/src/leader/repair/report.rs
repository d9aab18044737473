//! The request and the result of a repair.

use serde::{Deserialize, Serialize};
use stagedex_core::Error;

use crate::{ObjectId, Operation};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairOptions {
    pub dry_run: bool,
    /// The id of one of [`RepairReport::candidates`], whose content the table gets.
    pub manifest: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairState {
    #[default]
    Intact,
    /// The result of a dry run whose options suffice.
    Repairable,
    /// The result of a dry run that lacks [`RepairOptions::manifest`].
    NeedsManifest,
    Repaired,
}

impl RepairState {
    /// Returns the name in the HTTP API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Intact => "intact",
            Self::Repairable => "repairable",
            Self::NeedsManifest => "needs_manifest",
            Self::Repaired => "repaired",
        }
    }
}

/// An intact manifest that may have been the latest one of a lost head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairCandidate {
    pub manifest: ObjectId,
    pub version: u64,
    /// Unknown for some manifests of formats 1 and 2.
    pub operation: Option<Operation>,
    /// When the store received the manifest, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    pub row_count: u64,
    /// Whether another object proves its commit. Otherwise its swap may have failed.
    pub is_committed: bool,
    pub missing_file_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairReport {
    pub state: RepairState,
    /// The damage that was found.
    pub errors: Vec<String>,
    /// Newest first. Empty if the content of the head is known.
    pub candidates: Vec<RepairCandidate>,
    /// The number of the latest version after the repair, unless the table is dropped or intact.
    pub version: Option<u64>,
    /// What the repair does not recover.
    pub losses: Vec<String>,
}

impl RepairReport {
    pub(super) fn format_candidates(&self) -> String {
        let format_candidate = |candidate: &RepairCandidate| {
            let RepairCandidate {
                manifest,
                version,
                row_count,
                ..
            } = candidate;
            let state = if candidate.is_committed {
                "committed"
            } else {
                "possibly not committed"
            };
            format!("{manifest} (version {version}, {row_count} rows, {state})")
        };
        Vec::from_iter(self.candidates.iter().map(format_candidate)).join(", ")
    }

    pub(super) fn create_choice_error(&self, table: &str) -> Error {
        Error::conflict(format!(
            "no intact manifest of table {table:?} is known to be its last commit; set manifest to \
             one of {}",
            self.format_candidates()
        ))
    }
}
