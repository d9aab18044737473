//! What a client asks a build or an import to do.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, IndexSpec, Result};
use stagedex_table::Manifest;
use utoipa::ToSchema;

use crate::IndexDefinition;

const MAX_INDEX_COUNT: usize = 64;
const MAX_INDEX_NAME_BYTES: usize = 255;
const MAX_SHARD_COUNT: u32 = 1024;
const DEFAULT_STAGED_TIMEOUT: Duration = Duration::from_hours(6);
/// An open build holds every later version against expiry.
const MAX_STAGED_TIMEOUT_MS: u64 = 30 * 86_400_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum PublishMode {
    /// The build commits as soon as it is complete.
    #[default]
    Auto,
    /// The build stops in the state `staged`, until a client publishes or aborts it.
    Manual,
}

impl PublishMode {
    pub fn is_auto(&self) -> bool {
        *self == Self::Auto
    }

    /// Returns for how long a build may stay staged, or `None` if it is never staged.
    pub(crate) fn resolve_timeout(self, timeout_ms: Option<u64>) -> Result<Option<Duration>> {
        match (self, timeout_ms) {
            (Self::Auto, None) => Ok(None),
            (Self::Auto, Some(_)) => Err(Error::invalid_input(
                "staged_timeout_ms requires publish to be \"manual\"",
            )),
            (Self::Manual, None) => Ok(Some(DEFAULT_STAGED_TIMEOUT)),
            (Self::Manual, Some(ms @ 1..=MAX_STAGED_TIMEOUT_MS)) => {
                Ok(Some(Duration::from_millis(ms)))
            }
            (Self::Manual, Some(ms)) => Err(Error::invalid_input(format!(
                "staged_timeout_ms must be from 1 to {MAX_STAGED_TIMEOUT_MS}, but is {ms}"
            ))),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildRequest {
    /// If it is empty, the build rebuilds every index of its base version.
    pub indexes: Vec<IndexDefinition>,
    /// The upper limit on the table rows that a shuffle, text or scalar task reads.
    pub task_row_count: Option<u64>,
    /// Overrides the number of shards that the query tier asks for.
    pub shard_count: Option<u32>,
    /// Whether every fragment with a deleted row is rewritten.
    #[serde(default)]
    pub purge: bool,
    /// Replaces the table's `replica_count` at the commit.
    pub replica_count: Option<u32>,
    #[serde(default)]
    pub publish: PublishMode,
    pub staged_timeout_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SourceFormat {
    Parquet,
    Delta,
    Iceberg,
}

impl BuildRequest {
    /// Checks what does not depend on the table.
    pub(crate) fn validate(&self) -> Result<()> {
        let index_count = self.indexes.len();
        if index_count > MAX_INDEX_COUNT {
            return Err(Error::invalid_input(format!(
                "indexes must have at most {MAX_INDEX_COUNT} elements, but has {index_count}"
            )));
        }
        if self.task_row_count == Some(0) {
            return Err(Error::invalid_input("task_row_count must be at least 1"));
        }
        if let Some(count) = self
            .shard_count
            .filter(|count| !(1..=MAX_SHARD_COUNT).contains(count))
        {
            return Err(Error::invalid_input(format!(
                "shard_count must be from 1 to {MAX_SHARD_COUNT}, but is {count}"
            )));
        }
        Manifest::validate_replica_count(self.replica_count)?;
        self.publish.resolve_timeout(self.staged_timeout_ms)?;
        let names: Vec<&str> = self.indexes.iter().map(IndexDefinition::name).collect();
        for (position, name) in names.iter().enumerate() {
            if !(1..=MAX_INDEX_NAME_BYTES).contains(&name.len()) {
                return Err(Error::invalid_input(format!(
                    "indexes[{position}].name must have 1 to {MAX_INDEX_NAME_BYTES} bytes, but has {}",
                    name.len()
                )));
            }
            if matches!(*name, "." | "..") {
                return Err(Error::invalid_input(format!(
                    "indexes[{position}].name cannot be {name:?}, which clients remove from URLs"
                )));
            }
            if names[..position].contains(name) {
                let message = format!("indexes has two elements with name {name:?}");
                return Err(Error::invalid_input(message));
            }
        }
        Ok(())
    }

    /// Returns the indexes that a build with the base version `base` creates or replaces.
    pub(crate) fn resolve_indexes(&self, base: &Manifest) -> Result<Vec<IndexSpec>> {
        let mut definitions = self.indexes.clone();
        if definitions.is_empty() {
            let specs = base
                .indexes
                .iter()
                .map(|index| IndexSpec::clone(&index.spec));
            definitions.extend(specs.map(IndexDefinition::from));
        }
        if definitions.is_empty() {
            let mut message =
                "indexes is required, because the table has no index to rebuild".to_owned();
            if self.purge {
                message += "; to purge it, build a scalar index of its key in the same request";
            }
            return Err(Error::invalid_input(message));
        }
        for definition in &mut definitions {
            if let Some(existing) = base.find_index(definition.name()) {
                definition.inherit_options(&existing.spec.kind);
            }
        }
        let specs: Vec<_> = definitions.into_iter().map(IndexSpec::from).collect();
        base.check_type_changes(specs.iter())?;
        Ok(specs)
    }

    /// Prepares the retry, on `latest`, of a build that was resolved to `first_indexes`. It keeps
    /// the options that the first build took from an index that has since been dropped.
    pub(crate) fn inherit_dropped_options(
        &mut self,
        first_indexes: &[IndexSpec],
        latest: &Manifest,
    ) {
        for (definition, first) in self.indexes.iter_mut().zip(first_indexes) {
            if latest.find_index(&first.name).is_none() {
                definition.inherit_options(&first.kind);
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    /// A prefix or one object, such as `s3://bucket/prefix/`, within `--import-prefixes`.
    pub source: String,
    /// By default, the root of a Delta Lake table and an Iceberg `*.metadata.json` are recognized.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub format: Option<SourceFormat>,
    /// A Delta Lake version or an Iceberg snapshot id. The default is the latest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_version: Option<i64>,
    /// Whether objects are read as Parquet whatever their names end in.
    #[serde(default)]
    pub ignore_extensions: bool,
    /// The default is `append`.
    #[serde(default, skip_serializing_if = "ImportMode::is_append")]
    pub mode: ImportMode,
    /// For `replace`, the table's version that the source reflects. A later write of rows ends the import
    /// in `conflict`, unless `if_greater` resolves it. It is required if the table has had a row write since its last
    /// `replace`, or ever if there was none. Otherwise the default is the latest version. A retry keeps it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since_version: Option<u64>,
    /// For `upsert`, a column: a row replaces a stored one only if its value there is greater. For
    /// `replace`, a stored row stays if its value is greater, and later writes that raise it are kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_greater: Option<String>,
    /// The default is `auto`.
    #[serde(default, skip_serializing_if = "PublishMode::is_auto")]
    pub publish: PublishMode,
    /// The time after which a staged import is aborted: 6 hours by default, and at most 30 days.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staged_timeout_ms: Option<u64>,
}

impl ImportRequest {
    /// `latest_version` is the number of the table's latest version.
    pub(crate) fn validate(&self, latest_version: u64) -> Result<()> {
        self.publish.resolve_timeout(self.staged_timeout_ms)?;
        let message = match (self.mode, self.since_version) {
            (ImportMode::Append, _) if self.if_greater.is_some() => {
                "if_greater is supported only with mode \"upsert\" or \"replace\"".into()
            }
            (ImportMode::Upsert, _) if !self.publish.is_auto() => {
                "an import with mode \"upsert\" cannot be staged; omit publish".into()
            }
            (ImportMode::Replace, Some(version)) if !(1..=latest_version).contains(&version) => {
                format!(
                    "since_version must be from 1 to the latest version {latest_version}, but is \
                     {version}"
                )
            }
            (ImportMode::Replace, _) | (_, None) => return Ok(()),
            (_, Some(_)) => "since_version requires mode to be \"replace\"".into(),
        };
        Err(Error::invalid_input(message))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ImportMode {
    /// Adds the source's rows.
    #[default]
    Append,
    /// Adds the source's rows, and deletes every other row that has one of their keys.
    Upsert,
    /// Commits exactly the source's rows, with every index rebuilt on them.
    Replace,
}

impl ImportMode {
    pub fn is_append(&self) -> bool {
        *self == Self::Append
    }
}
