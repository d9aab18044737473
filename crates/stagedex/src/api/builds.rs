//! Builds.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{BuildStatus, Fleet, IndexDefinition, PublishMode};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BuildRequest {
    /// The indexes to create or replace, in one commit. Without it, every index is rebuilt as it is
    /// defined.
    #[serde(
        default,
        deserialize_with = "deserialize_indexes",
        skip_serializing_if = "Vec::is_empty"
    )]
    pub indexes: Vec<IndexDefinition>,
    /// The upper limit on the table rows that a shuffle, text or scalar task reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub task_row_count: Option<u64>,
    /// The number of row shards: 1 to 1,024, and at most one for each data file. By default the query
    /// tier chooses it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shard_count: Option<u32>,
    /// The table's new `replica_count`, from the commit on: 1 to 64. By default it is unchanged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replica_count: Option<u32>,
    /// Rewrites every data file that has a deleted row. The build must include all indexes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub purge: bool,
    /// The default is `auto`.
    #[serde(default, skip_serializing_if = "PublishMode::is_auto")]
    pub publish: PublishMode,
    /// The time after which a staged build is aborted: 6 hours by default, and at most 30 days.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staged_timeout_ms: Option<u64>,
    /// Returns the plan and its estimated cost, and starts no build.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
    /// The fleet that `dry_run` assumes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet: Option<Fleet>,
}

/// An empty list is more likely a client's mistake than a request to rebuild every index.
fn deserialize_indexes<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<IndexDefinition>, D::Error> {
    let indexes = Vec::deserialize(deserializer)?;
    if indexes.is_empty() {
        return Err(D::Error::custom(
            "indexes is empty; omit it to rebuild every index",
        ));
    }
    Ok(indexes)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildList {
    /// Oldest first.
    pub builds: Vec<BuildStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DropIndexResponse {
    /// The first version without the index.
    pub version: u64,
}
