//! What shuffle and partition tasks tell the last tasks about their files.

use foldhash::HashSet;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, Result};

use super::neighbors::Neighbors;
use super::step::Step;
use super::survey::Survey;
use crate::list::List;
use crate::row_map::RowMap;

/// The report of a shuffle task, or of all those of one shard.
#[derive(Default, Serialize, Deserialize)]
pub struct ShuffleReport {
    /// One for each of [`RowMap::files`].
    pub record_files: Vec<FileRef>,
    pub rows: RowMap,
    pub neighbors: Neighbors,
}

impl ShuffleReport {
    /// The inputs have consecutive rows.
    pub fn merge_inputs(step: Step<'_>) -> Result<Self> {
        let mut merged = Self::default();
        step.visit_input_values(|report: Self| {
            merged.record_files.extend(report.record_files);
            merged.rows.append(report.rows);
            merged.neighbors.merge(report.neighbors);
        })?;
        Ok(merged)
    }

    pub fn write(&self, step: Step<'_>) -> Result<FileRef> {
        step.write_value("shuffle-report", self)
    }
}

/// Partition files of one shard. File numbers in `lists` are indexes into `files`.
#[derive(Default, Serialize, Deserialize)]
pub struct PartitionFiles {
    pub files: Vec<FileRef>,
    pub lists: Vec<List>,
    /// The rows that may have a copy in the same shard.
    pub marked_rows: RoaringBitmap,
}

impl PartitionFiles {
    pub fn append(&mut self, other: Self) {
        let offset = self.files.len() as u32;
        self.files.extend(other.files);
        self.marked_rows |= other.marked_rows;
        self.lists.extend(other.lists.into_iter().map(|list| List {
            file: list.file + offset,
            ..list
        }));
    }
}

/// What calibration needs from the partition tasks of all shards.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub leaf_count: u64,
    pub copy_count: u64,
    pub survey: Survey,
}

impl Report {
    pub fn merge_inputs(step: Step<'_>) -> Result<Self> {
        let mut merged = Self::default();
        step.visit_input_values(|report| merged.append(report))?;
        Ok(merged)
    }

    /// Like [`Self::merge_inputs`], but keeps only the surveyed copies of `neighbors`. Each shard
    /// surveys its own nearest rows, so the other copies grow with the number of shards.
    pub fn merge_inputs_for_neighbors(step: Step<'_>, neighbors: &Neighbors) -> Result<Self> {
        let mut rows = HashSet::default();
        for (query, index) in neighbors.0.iter().zip(0..) {
            let neighbors = query.nearest.iter().chain(&query.planted);
            rows.extend(neighbors.map(|it| (index, it.shard, it.row)));
        }
        let mut merged = Self::default();
        step.visit_input_values(|mut report: Self| {
            let copies = &mut report.survey.copies;
            copies.retain(|it| rows.contains(&(it.query, it.shard, it.row)));
            merged.append(report);
        })?;
        Ok(merged)
    }

    pub fn write(&self, step: Step<'_>) -> Result<FileRef> {
        step.write_value("report", self)
    }

    pub fn append(&mut self, other: Self) {
        self.leaf_count += other.leaf_count;
        self.copy_count += other.copy_count;
        self.survey.append(other.survey);
    }
}
