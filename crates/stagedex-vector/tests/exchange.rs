//! Both layouts of the shuffle's files, and corruption of the reads that the store does not verify.

mod common;

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use common::{BuildOptions, TestIndex, create_table, generate_vectors};
use stagedex_core::{
    FileRef, FileSource, Metric, PlanRequest, RangeRequest, Result, RowAddress, Segment,
    TaskAssignment, TaskGraph, TaskOutput,
};
use stagedex_index::{IndexType, RowSource, TaskContext};
use stagedex_vector::VectorIndex;

/// A vector index whose unverified reads all arrive with a flipped bit.
#[derive(Default)]
struct CorruptedReadIndex {
    corrupted_count: AtomicU64,
}

struct CorruptingContext<'a>(&'a dyn TaskContext, &'a AtomicU64);

impl FileSource for CorruptingContext<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.0.files().read_ranges(requests)
    }

    fn read_unverified_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let flip_bit = |content: Bytes| {
            let mut content = content.to_vec();
            content[20] ^= 1;
            self.1.fetch_add(1, Ordering::Relaxed);
            content.into()
        };
        Ok(self
            .read_ranges(requests)?
            .into_iter()
            .map(flip_bit)
            .collect())
    }
}

impl TaskContext for CorruptingContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self
    }

    fn rows(&self) -> &dyn RowSource {
        self.0.rows()
    }

    fn write_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        self.0.write_file(name, chunks)
    }

    fn report_progress(&self) -> Result<()> {
        Ok(())
    }
}

impl IndexType for CorruptedReadIndex {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        VectorIndex.plan_segment(request)
    }

    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
        VectorIndex.run_task(task, &CorruptingContext(context, &self.corrupted_count))
    }

    fn visit_file_rows(
        &self,
        segment: &Segment,
        file_index: usize,
        files: &dyn FileSource,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        VectorIndex.visit_file_rows(segment, file_index, files, visit)
    }
}

fn read_segment_files(index: &TestIndex) -> Vec<Bytes> {
    let files = index.segment.files.iter();
    files
        .map(|file| index.files.read_file(file).unwrap())
        .collect()
}

#[test]
fn corruption_in_transit_does_not_change_the_index() {
    let vectors = generate_vectors(5000, 16, 1);
    let options = BuildOptions {
        task_row_count: Some(1000),
        ..BuildOptions::new(Metric::L2)
    };
    let index_type = CorruptedReadIndex::default();
    let actual = TestIndex::build_with(&index_type, create_table(&vectors, 16), options);
    let expected = TestIndex::build(create_table(&vectors, 16), options);
    assert_eq!(index_type.corrupted_count.into_inner(), 5);
    assert!(read_segment_files(&actual) == read_segment_files(&expected));
}

#[test]
fn files_with_too_many_sections_for_an_index_keep_every_row() {
    let row_count = 1_000_000;
    let vectors = generate_vectors(row_count, 4, 2);
    let options = BuildOptions {
        // The largest model that leaves the tasks this small.
        partition_count: Some(910),
        task_memory_bytes: 256 << 10,
        ..BuildOptions::new(Metric::L2)
    };
    let index = TestIndex::build(create_table(&vectors, 4), options);
    let files = index.partition_files().iter();
    assert!(files.filter(|it| it.path.contains("partition-")).count() > 512);
    let mut addresses = Vec::new();
    let mut visit = |visited: &[RowAddress]| addresses.extend_from_slice(visited);
    (VectorIndex.visit_rows(&index.segment, &*index.files, &mut visit)).unwrap();
    addresses.sort_unstable();
    assert_eq!(addresses.len(), row_count);
    assert!(addresses.is_sorted_by(|a, b| a < b));
}
