//! Tables, their versions and their files.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ColumnDescription, TableDescription};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTableRequest {
    pub name: String,
    /// The key column, which holds integers or strings. The default is `id`.
    #[serde(default = "get_default_key")]
    pub key: String,
    /// Whether appended rows are indexed in the background. The default is true.
    #[serde(default = "super::get_true")]
    pub auto_index: bool,
    /// The least number of query nodes that hold each shard: 1 to 64. The default is 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replica_count: Option<u32>,
    /// Every column, the key included. By default the first append implies them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub schema: Vec<ColumnDescription>,
}

impl CreateTableRequest {
    /// Returns a request with the default key column and with `auto_index`.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            key: get_default_key(),
            auto_index: true,
            replica_count: None,
            schema: Vec::new(),
        }
    }
}

fn get_default_key() -> String {
    "id".into()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TableList {
    /// In the order of their names.
    pub tables: Vec<TableDescription>,
    /// The tables whose head or latest manifest is damaged. It is omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub damaged_tables: Vec<DamagedTable>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DamagedTable {
    /// If the head is damaged, the last segment of its key, which may be a hash of the name.
    pub name: String,
    pub error: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionList {
    /// The number of all retained versions, whatever `limit` and `before` select.
    #[serde(default)]
    pub retained_count: u64,
    /// The retained versions, oldest first.
    pub versions: Vec<VersionDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionDescription {
    pub version: u64,
    /// `create`, `append`, `upsert`, `update`, `delete`, `build`, `auto_index`, `restore`, `add_column`,
    /// `drop_index` or `replace`.
    pub operation: String,
    pub build_id: Option<String>,
    /// RFC 3339, in UTC.
    pub timestamp: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileList {
    pub version: u64,
    /// Every object that the version needs.
    pub files: Vec<FileDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileDescription {
    /// The key in the bucket.
    pub path: String,
    /// `data`, `index`, `deletion` or `manifest`.
    pub kind: String,
    pub size_bytes: u64,
    /// For a data file with deleted rows, the `path` of the Roaring bitmap of their offsets, or
    /// that of the manifest if the file has `inline_deletions`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deletion_path: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inline_deletions: Option<InlineDeletions>,
}

/// The deleted rows of a data file, if no bitmap holds them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InlineDeletions {
    pub offsets: Vec<u32>,
    /// The `path` of the Roaring bitmap of the other offsets, if there are any.
    pub deletion_path: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// The retained version to restore.
    pub version: u64,
    /// Whether to restore only its indexes, and keep the current rows.
    #[serde(default)]
    pub indexes_only: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreResponse {
    /// The new version.
    pub version: u64,
    /// The number of versions with row writes that the restore has undone.
    #[serde(default)]
    #[schema(required)]
    pub undone_version_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddColumnResponse {
    /// The first version with the column.
    pub version: u64,
}
