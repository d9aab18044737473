//! The records of closed builds as format 1 stored them, and their
//! conversions to the current types. The encoding is positional, so these definitions never change.

use serde::Deserialize;
use stagedex_core::format_1::{IndexSpec, List};

#[derive(Deserialize)]
pub(crate) struct BuildRequest(List<IndexSpec>, Option<u64>);

impl From<BuildRequest> for crate::BuildRequest {
    fn from(BuildRequest(indexes, task_row_count): BuildRequest) -> Self {
        let specs: Vec<stagedex_core::IndexSpec> = indexes.into();
        Self {
            indexes: specs.into_iter().map(Into::into).collect(),
            task_row_count,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct ImportRequest(String, bool);

impl From<ImportRequest> for crate::ImportRequest {
    fn from(ImportRequest(source, ignore_extensions): ImportRequest) -> Self {
        Self {
            source,
            ignore_extensions,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct StageStatus {
    name: String,
    task_count: u64,
    completed_task_count: u64,
    start_ms: Option<u64>,
    end_ms: Option<u64>,
    task_time_ms: u64,
}

impl From<StageStatus> for crate::StageStatus {
    fn from(stage: StageStatus) -> Self {
        Self {
            name: stage.name,
            task_count: stage.task_count,
            completed_task_count: stage.completed_task_count,
            start_ms: stage.start_ms,
            end_ms: stage.end_ms,
            task_time_ms: stage.task_time_ms,
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct BuildProgress(List<StageStatus>, u64, u64);

impl From<BuildProgress> for crate::BuildProgress {
    fn from(BuildProgress(stages, granted_count, rejected_count): BuildProgress) -> Self {
        Self {
            stages: stages.into(),
            counters: crate::AttemptCounters {
                granted_count,
                rejected_count,
                thread_count_sum: 0,
            },
            ..Self::default()
        }
    }
}
