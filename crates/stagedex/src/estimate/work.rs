//! The work in a build's task graphs, independent of the speed of any machine.

use std::num::NonZero;

use serde::{Deserialize, Serialize};
use stagedex_build::JobPlan;
use stagedex_core::Result;

use super::cost::{Cost, CostModel};
use super::level::list_levels;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BuildWork {
    /// Live rows.
    pub row_count: u64,
    /// The bytes that one replica in the query tier loads before the commit.
    pub loaded_bytes: u64,
    /// `None` in the measurements of release 0.4.0.
    #[serde(default)]
    pub shard_count: Option<NonZero<u32>>,
    pub indexes: Vec<IndexWork>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct IndexWork {
    /// Empty for the compaction and for the key lookups.
    pub name: String,
    pub levels: Vec<LevelWork>,
}

/// Tasks of one stage that can run at the same time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LevelWork {
    pub stage: String,
    pub task_count: u64,
    #[serde(skip)]
    pub max_memory_bytes: u64,
    pub cost: Cost,
}

impl BuildWork {
    pub fn from_jobs(jobs: &[JobPlan], worker_count: u64) -> Result<Self> {
        let shards = jobs
            .iter()
            .filter(|job| job.has_index())
            .flat_map(|job| &job.shards);
        let mut work = Self {
            shard_count: shards
                .filter_map(|shard| NonZero::new(shard.shard_index + 1))
                .max(),
            ..Self::default()
        };
        let mut sorted_jobs = jobs.to_vec();
        sorted_jobs
            .sort_by_cached_key(|job| jobs.iter().position(|first| is_same_index(first, job)));
        for jobs in sorted_jobs.chunk_by(is_same_index) {
            let model = CostModel::new(jobs, worker_count)?;
            let levels = list_levels(jobs.iter().map(|job| &*job.graph));
            let levels = levels.into_iter().map(|level| LevelWork {
                cost: model.estimate_level(&level),
                task_count: level.task_count,
                max_memory_bytes: level.max_memory_bytes,
                stage: level.stage,
            });
            work.indexes.push(IndexWork {
                name: jobs[0].spec.name.clone(),
                levels: levels.collect(),
            });
            work.row_count = work.row_count.max(count_live_rows(jobs));
            work.loaded_bytes += model.estimate_loaded_bytes();
        }
        Ok(work)
    }

    pub fn iterate_levels(&self) -> impl Iterator<Item = &LevelWork> {
        self.indexes.iter().flat_map(|index| &index.levels)
    }
}

fn is_same_index(left: &JobPlan, right: &JobPlan) -> bool {
    left.spec == right.spec && (left.has_index() || left.graph.stages == right.graph.stages)
}

pub(super) fn count_live_rows<'a>(jobs: impl IntoIterator<Item = &'a JobPlan>) -> u64 {
    let fragments = jobs.into_iter().flat_map(|job| &job.fragments);
    fragments.map(|fragment| fragment.count_live_rows()).sum()
}
