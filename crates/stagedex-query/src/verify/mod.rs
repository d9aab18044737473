//! Checks every file of a version, and that each index holds each row that it covers once.
//!
//! Indexes are decoded first and mark their rows in one bit a row. Fragments are decoded next and
//! compared with the marks. Beyond the marks, each thread holds about one file.

mod files;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use stagedex_core::{
    Error, ErrorKind, Fragment, FragmentId, IndexKind, Result, RowAddress, RowChecksum, Segment,
};
use stagedex_index::{RowBatch, RowSource};
use stagedex_rows::{FragmentCache, RowReader};
use stagedex_table::{Index, Manifest};
use stagedex_vector::find_omitted_rows;

use crate::compute::Cancellation;
use crate::local_segment::get_index_type;
use crate::node::Node;
use files::VerifiedFiles;

const MAX_ERROR_COUNT: usize = 100;
const MIN_MEMORY_BYTES: u64 = 1 << 30;
/// The object, its content without the checksum table, and what is decoded from it.
const MEMORY_PER_FILE_BYTE: u64 = 3;

/// One bit for each row of the version's fragments that an index covers.
struct IndexMarks<'a> {
    index: &'a Index,
    fragments: BTreeMap<FragmentId, (u32, Vec<AtomicU64>)>,
    /// The rows of a file that cannot be read are not also reported as missing.
    is_damaged: AtomicBool,
}

struct Verifier<'a> {
    node: &'a Node,
    manifest: &'a Manifest,
    cancellation: &'a Cancellation,
    errors: Mutex<BTreeSet<String>>,
}

/// Returns up to 100 defects of `manifest`. It fails only if it cannot tell, as in an outage.
pub(crate) fn verify_version(
    node: &Node,
    manifest: &Manifest,
    cancellation: &Cancellation,
) -> Result<Vec<String>> {
    let verifier = Verifier {
        node,
        manifest,
        cancellation,
        errors: Mutex::default(),
    };
    let marks: Vec<_> = manifest
        .indexes
        .iter()
        .map(|index| verifier.create_marks(index))
        .collect();
    let mut segment_files = Vec::new();
    for marks in &marks {
        for entry in &marks.index.segments {
            let file_indexes = 0..entry.segment.files.len();
            segment_files.extend(file_indexes.map(|index| (marks, &*entry.segment, index)));
        }
    }
    let file_sizes = manifest.iterate_files().map(|file| file.size_bytes);
    let file_bytes = file_sizes.max().unwrap_or(0);
    let memory_bytes = node.get_working_memory_bytes().max(MIN_MEMORY_BYTES);
    let thread_count = (memory_bytes / (MEMORY_PER_FILE_BYTE * file_bytes + 1)) as usize;
    node.bulk.run(|| {
        node.bulk
            .for_each(&segment_files, thread_count, |&(marks, segment, index)| {
                verifier.verify_index_file(marks, segment, index)
            })?;
        node.bulk
            .for_each(&manifest.fragments, thread_count, |fragment| {
                verifier.record_failure(verifier.verify_fragment(fragment, &marks))
            })
    })?;
    Ok(verifier.errors.into_inner().into_iter().collect())
}

impl Verifier<'_> {
    fn add_error(&self, create_message: impl FnOnce() -> String) {
        let mut errors = self.errors.lock();
        if errors.len() < MAX_ERROR_COUNT {
            errors.insert(create_message());
        }
    }

    /// Records a defect, and returns any other failure.
    fn record_failure(&self, result: Result<()>) -> Result<()> {
        match result {
            Err(Error {
                kind: ErrorKind::DamagedFile { .. } | ErrorKind::Internal,
                message,
            }) => {
                self.add_error(|| message);
                Ok(())
            }
            result => result,
        }
    }

    fn create_marks<'i>(&self, index: &'i Index) -> IndexMarks<'i> {
        let mut fragments = BTreeMap::new();
        let ids = index
            .segments
            .iter()
            .flat_map(|entry| &entry.segment.fragment_ids);
        for fragment in ids.filter_map(|id| self.manifest.find_fragment(id)) {
            let words = (0..fragment.row_count.div_ceil(64)).map(|_| AtomicU64::new(0));
            if fragments
                .insert(fragment.id, (fragment.row_count, words.collect()))
                .is_some()
            {
                let (name, id) = (&index.spec.name, fragment.id);
                self.add_error(|| {
                    format!("index {name:?} covers fragment {id} with several segments")
                });
            }
        }
        IndexMarks {
            index,
            fragments,
            is_damaged: AtomicBool::new(false),
        }
    }

    fn verify_index_file(
        &self,
        marks: &IndexMarks<'_>,
        segment: &Segment,
        file_index: usize,
    ) -> Result<()> {
        let files = VerifiedFiles::new(self.node, self.cancellation);
        let mut mark_rows = |addresses: &[RowAddress]| {
            for &address in addresses {
                let problem = match marks.fragments.get(&address.fragment_id()) {
                    _ if !segment.fragment_ids.contains(address.fragment_id()) => {
                        "outside its segment"
                    }
                    // The fragment left the table after the segment was built.
                    None => continue,
                    Some((row_count, _)) if address.offset() >= *row_count => {
                        "beyond the fragment's end"
                    }
                    Some((_, words)) => {
                        let (word, bit) = locate_bit(words, address);
                        if word.fetch_or(bit, Relaxed) & bit == 0 {
                            continue;
                        }
                        "more than once"
                    }
                };
                self.add_error(|| {
                    describe_row_error(marks.index, "holds", address) + " " + problem
                });
            }
        };
        let index_type = get_index_type(&marks.index.spec.kind);
        let result = index_type.visit_file_rows(segment, file_index, &files, &mut mark_rows);
        marks.is_damaged.fetch_or(result.is_err(), Relaxed);
        self.record_failure(result)?;
        self.record_failure(files.verify_file(&segment.files[file_index]))
    }

    fn verify_fragment(&self, fragment: &Arc<Fragment>, marks: &[IndexMarks<'_>]) -> Result<()> {
        let files = VerifiedFiles::new(self.node, self.cancellation);
        let rows = RowReader::new(
            self.manifest.schema.clone(),
            &files,
            FragmentCache::new(64 << 20),
        );
        if let Err(error) = rows.read_deletions(fragment) {
            self.record_failure(files.verify_file(&fragment.file))?;
            return Err(error);
        }
        let columns = self.manifest.schema.columns.iter();
        let columns: Vec<_> = columns.map(|column| column.name.as_str()).collect();
        let mut live_rows = RowChecksum::default();
        rows.scan_rows(&[fragment.clone().into()], &columns, &mut |batch| {
            live_rows += batch.addresses.iter().copied().collect();
            marks
                .iter()
                .try_for_each(|marks| self.compare_marks(marks, fragment.id, &batch))
        })?;
        if live_rows != fragment.compute_live_checksum() {
            let cause = "its live rows differ from those that the manifest records";
            return Err(Error::damaged_file(&fragment.file.path, cause));
        }
        Ok(())
    }

    fn compare_marks(
        &self,
        marks: &IndexMarks<'_>,
        fragment_id: FragmentId,
        batch: &RowBatch,
    ) -> Result<()> {
        let words = marks
            .fragments
            .get(&fragment_id)
            .filter(|_| !marks.is_damaged.load(Relaxed));
        let Some((_, words)) = words else {
            return Ok(());
        };
        let mut is_expected = vec![true; batch.addresses.len()];
        if let IndexKind::Vector { column, metric, .. } = &marks.index.spec.kind {
            let vectors = &batch.columns[self.manifest.schema.find_column(column)?.0];
            for row in find_omitted_rows(vectors, *metric)? {
                is_expected[row] = false;
            }
        }
        for (&address, is_expected) in batch.addresses.iter().zip(is_expected) {
            let (word, bit) = locate_bit(words, address);
            if (word.load(Relaxed) & bit != 0) != is_expected {
                let verb = if is_expected {
                    "lacks"
                } else {
                    "holds the null vector of"
                };
                self.add_error(|| describe_row_error(marks.index, verb, address));
            }
        }
        Ok(())
    }
}

fn locate_bit(words: &[AtomicU64], address: RowAddress) -> (&AtomicU64, u64) {
    (
        &words[address.offset() as usize / 64],
        1 << (address.offset() % 64),
    )
}

fn describe_row_error(index: &Index, verb: &str, address: RowAddress) -> String {
    let (name, offset, id) = (&index.spec.name, address.offset(), address.fragment_id());
    format!("index {name:?} {verb} row {offset} of fragment {id}")
}
