//! Compares the checksums of each segment and of its fragments.
//!
//! A sound version takes one round. After a mismatch, two more rounds read one defective segment of
//! each index again, to find a fragment and then its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::RowAddress;
use stagedex_table::Manifest;

use crate::columns::list_column_errors;
use crate::task::{
    GroupChecksums, Grouping, SegmentPosition, VerifyOutput, VerifyTask, plan_tasks,
};

pub struct Verification {
    manifest: Arc<Manifest>,
    /// That of the running round; `None` before the first.
    grouping: Option<Grouping>,
    /// The segments that the running round reads again, each with the error that it should refine.
    defective_segments: BTreeMap<SegmentPosition, String>,
    total: VerifyOutput,
}

impl Verification {
    pub fn new(manifest: Arc<Manifest>) -> Self {
        let mut total = VerifyOutput::default();
        for message in list_column_errors(&manifest) {
            total.add_error(|| message);
        }
        for index in &manifest.indexes {
            let (name, mut coverage) = (&index.spec.name, RoaringBitmap::new());
            for id in index
                .segments
                .iter()
                .flat_map(|entry| &entry.segment.fragment_ids)
            {
                if !coverage.insert(id) && manifest.find_fragment(id).is_some() {
                    total.add_error(|| {
                        format!("index {name:?} covers fragment {id} with several segments")
                    });
                }
            }
        }
        Self {
            manifest,
            grouping: None,
            defective_segments: BTreeMap::new(),
            total,
        }
    }

    /// Returns the tasks of the next round, or `None` at the end. Add the output of each exactly once
    /// before the next call.
    pub fn plan_round(&mut self) -> Option<Vec<VerifyTask>> {
        let manifest = &*self.manifest.clone();
        let Some(previous) = self.grouping.take() else {
            let segments = Vec::from_iter(SegmentPosition::iterate_positions(manifest));
            let fragments = Vec::from_iter(0..manifest.fragments.len());
            return Some(plan_tasks(
                manifest,
                &segments,
                &fragments,
                self.grouping.insert(Grouping::Segments),
            ));
        };
        let groups = self.compare_checksums(&previous);
        if groups.is_empty() {
            return None;
        }
        let grouping = match previous {
            Grouping::Segments => Grouping::Fragments,
            _ => Grouping::Rows(groups.into_iter().map(RowAddress::fragment_id).collect()),
        };
        let segments = Vec::from_iter(self.defective_segments.keys().copied());
        let ids = segments
            .iter()
            .flat_map(|position| &position.get_segment(manifest).fragment_ids);
        let ids = ids.filter(|&id| grouping.find_group(RowAddress::new(id, 0)).is_some());
        let fragments: BTreeSet<_> = ids
            .filter_map(|id| manifest.fragments.find_position(id))
            .collect();
        Some(plan_tasks(
            manifest,
            &segments,
            &Vec::from_iter(fragments),
            self.grouping.insert(grouping),
        ))
    }

    pub fn add_output(&mut self, output: VerifyOutput) {
        self.total.merge_output(output);
    }

    /// Returns every damaged file, and up to 100 other defects. A last element says if there are more.
    pub fn list_errors(&self) -> Vec<String> {
        let errors = self.total.file_errors.iter().chain(&self.total.errors);
        let notice = "further defects of the indexes are not listed";
        let notice = self.total.has_omitted_errors.then(|| notice.into());
        errors.cloned().chain(notice).collect()
    }

    /// Returns the groups that the next round divides, and reports all other mismatches.
    fn compare_checksums(&mut self, grouping: &Grouping) -> Vec<RowAddress> {
        let examined = std::mem::take(&mut self.defective_segments);
        let (mut unexplained, mut groups) = (examined.clone(), Vec::new());
        for ((position, group), checksums) in std::mem::take(&mut self.total.checksums) {
            let is_complete = (*grouping == Grouping::Segments || examined.contains_key(&position))
                && !self.total.incomplete_segments.contains(&position);
            if !is_complete || checksums.indexed == checksums.expected {
                continue;
            }
            unexplained.remove(&position);
            let describe =
                || describe_mismatch(&self.manifest, position, grouping, group, checksums);
            let is_first = self
                .defective_segments
                .keys()
                .all(|other| other.index != position.index);
            if is_first && !matches!(grouping, Grouping::Rows(_)) {
                self.defective_segments.insert(position, describe());
                groups.push(group);
            } else {
                self.total.add_error(describe);
            }
        }
        for message in unexplained.into_values() {
            self.total.add_error(|| message);
        }
        groups
    }
}

fn describe_mismatch(
    manifest: &Manifest,
    position: SegmentPosition,
    grouping: &Grouping,
    group: RowAddress,
    checksums: GroupChecksums,
) -> String {
    let (indexed_count, expected_count) =
        (checksums.indexed.row_count, checksums.expected.row_count);
    let describe_row = |verb| position.describe_row(manifest, verb, group);
    let subject = match grouping {
        Grouping::Segments => format!("segment {}", position.segment),
        Grouping::Fragments => format!("fragment {}", group.fragment_id()),
        Grouping::Rows(_) if indexed_count == 0 => return describe_row("lacks"),
        Grouping::Rows(_) if expected_count == 0 => {
            return describe_row("holds the null vector of");
        }
        Grouping::Rows(_) => return describe_row("holds") + " more than once",
    };
    let name = &manifest.indexes[position.index].spec.name;
    format!(
        "index {name:?} holds {indexed_count} live rows of {subject}, which differ from the expected {expected_count}"
    )
}
