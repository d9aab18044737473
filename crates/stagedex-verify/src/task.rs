//! The units of work of a verification, and their outputs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stagedex_core::{
    FileRef, Fragment, FragmentId, RowAddress, RowChecksum, Segment, split_by_bytes,
};
use stagedex_table::Manifest;

const MAX_ERROR_COUNT: usize = 100;
const TASK_BYTES: u64 = 64 << 20;
/// One request takes about as long as the transfer of this many bytes.
const REQUEST_COST_BYTES: u64 = 4 << 20;
/// The object, its content without the checksum table, and what is decoded from it.
const MEMORY_PER_FILE_BYTE: u64 = 3;

/// The positions of an index in a manifest, and of a segment in that index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SegmentPosition {
    pub index: usize,
    pub segment: usize,
}

impl SegmentPosition {
    pub fn iterate_positions(manifest: &Manifest) -> impl Iterator<Item = Self> {
        let indexes = manifest.indexes.iter().enumerate();
        indexes.flat_map(|(index, entry)| {
            (0..entry.segments.len()).map(move |segment| Self { index, segment })
        })
    }

    pub fn get_segment(self, manifest: &Manifest) -> &Segment {
        &manifest.indexes[self.index].segments[self.segment].segment
    }

    /// Iterates over the covered fragments that are still in the table.
    pub fn iterate_fragments(self, manifest: &Manifest) -> impl Iterator<Item = &Fragment> {
        let ids = self.get_segment(manifest).fragment_ids.iter();
        ids.filter_map(|id| manifest.find_fragment(id).map(AsRef::as_ref))
    }

    pub fn describe_row(self, manifest: &Manifest, verb: &str, address: RowAddress) -> String {
        let name = &manifest.indexes[self.index].spec.name;
        let (offset, id) = (address.offset(), address.fragment_id());
        format!("index {name:?} {verb} row {offset} of fragment {id}")
    }
}

/// The groups of a segment's rows that each get a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Grouping {
    Segments,
    Fragments,
    /// Single rows, of only these fragments.
    Rows(BTreeSet<FragmentId>),
}

impl Grouping {
    /// Returns the first address of the group that has `address`.
    pub fn find_group(&self, address: RowAddress) -> Option<RowAddress> {
        match self {
            Self::Segments => Some(RowAddress(0)),
            Self::Fragments => Some(RowAddress::new(address.fragment_id(), 0)),
            Self::Rows(ids) => ids.contains(&address.fragment_id()).then_some(address),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TaskInput {
    /// Positions in the files of the segment.
    IndexFiles(SegmentPosition, Vec<usize>),
    Fragments(Vec<FragmentInput>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FragmentInput {
    /// The position in the fragments of the manifest.
    pub position: usize,
    /// The fragment's files, except derived ones that an earlier fragment shares.
    pub files: Vec<FileRef>,
}

/// One unit of work. It is valid only for the manifest that it was planned for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyTask {
    pub(crate) input: TaskInput,
    pub(crate) grouping: Grouping,
    /// An upper estimate of the task's memory.
    pub memory_bytes: u64,
    /// The size of the task's files, in which a small file counts as the cost of its request.
    pub read_cost_bytes: u64,
}

/// Returns the tasks that read the files of `segments`, and the fragments at `fragment_positions`.
pub(crate) fn plan_tasks(
    manifest: &Manifest,
    segments: &[SegmentPosition],
    fragment_positions: &[usize],
    grouping: &Grouping,
) -> Vec<VerifyTask> {
    let mut tasks = Vec::new();
    let mut add_task = |input, files: Vec<&FileRef>, deletion_bytes| {
        let max_file_bytes = files.iter().map(|file| file.size_bytes).max().unwrap_or(0);
        tasks.push(VerifyTask {
            input,
            grouping: grouping.clone(),
            memory_bytes: MEMORY_PER_FILE_BYTE * (max_file_bytes + deletion_bytes),
            read_cost_bytes: files.into_iter().map(estimate_read_cost).sum(),
        });
    };
    for &position in segments {
        let deletions = position
            .iterate_fragments(manifest)
            .flat_map(|fragment| &fragment.deletions);
        let deletion_files: Vec<_> = deletions.flat_map(|deletions| &deletions.file).collect();
        let deletion_bytes: u64 = deletion_files.iter().map(|file| file.size_bytes).sum();
        // Each task reads all deletion files of its segment, which must not dominate its time.
        let task_bytes = TASK_BYTES.max(deletion_files.into_iter().map(estimate_read_cost).sum());
        let files = &position.get_segment(manifest).files;
        let file_positions = Vec::from_iter(0..files.len());
        for chunk in split_by_bytes(&file_positions, task_bytes, |&file| {
            estimate_read_cost(&files[file])
        }) {
            add_task(
                TaskInput::IndexFiles(position, chunk.to_vec()),
                chunk.iter().map(|&file| &files[file]).collect(),
                deletion_bytes,
            );
        }
    }
    let mut planned_files = BTreeSet::new();
    let inputs = Vec::from_iter(fragment_positions.iter().map(|&position| {
        let files = manifest.fragments[position].iterate_files();
        let files = files
            .filter(|&file| planned_files.insert(file))
            .cloned()
            .collect();
        FragmentInput { position, files }
    }));
    for chunk in split_by_bytes(&inputs, TASK_BYTES, |input| {
        input.files.iter().map(estimate_read_cost).sum()
    }) {
        add_task(
            TaskInput::Fragments(chunk.to_vec()),
            chunk.iter().flat_map(|input| &input.files).collect(),
            0,
        );
    }
    tasks
}

fn estimate_read_cost(file: &FileRef) -> u64 {
    file.size_bytes.max(REQUEST_COST_BYTES)
}

/// The live rows of one group, according to an index and according to the fragments.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct GroupChecksums {
    pub indexed: RowChecksum,
    pub expected: RowChecksum,
}

#[derive(Default, Serialize, Deserialize)]
pub struct VerifyOutput {
    /// At most one for each file that cannot be read.
    pub(crate) file_errors: BTreeSet<String>,
    /// The first other defects, of which each row may have one.
    pub(crate) errors: BTreeSet<String>,
    pub(crate) has_omitted_errors: bool,
    /// The segments whose checksums lack the rows of a damaged file.
    pub(crate) incomplete_segments: BTreeSet<SegmentPosition>,
    pub(crate) checksums: BTreeMap<(SegmentPosition, RowAddress), GroupChecksums>,
}

impl VerifyOutput {
    pub(crate) fn add_error(&mut self, create_message: impl FnOnce() -> String) {
        if self.errors.len() < MAX_ERROR_COUNT {
            self.errors.insert(create_message());
        } else {
            self.has_omitted_errors = true;
        }
    }

    pub(crate) fn merge_output(&mut self, other: Self) {
        for message in other.errors {
            self.add_error(|| message);
        }
        self.file_errors.extend(other.file_errors);
        self.has_omitted_errors |= other.has_omitted_errors;
        self.incomplete_segments.extend(other.incomplete_segments);
        for (group, checksums) in other.checksums {
            let total = self.checksums.entry(group).or_default();
            total.indexed += checksums.indexed;
            total.expected += checksums.expected;
        }
    }
}
