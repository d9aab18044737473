//! One graph that trains one model and outputs a segment for each shard.

mod common;

use std::ops::Range;

use common::recording::RecordingIndex;
use common::{
    BuildOptions, FRAGMENT_ROW_COUNT, TestIndex, create_table, generate_vectors, get_row_number,
};
use stagedex_core::{MemoryFiles, Metric, PlanRequest, RowAddress, Segment, TaskGraph};
use stagedex_index::{IndexType, LayeredFiles, build_segment_locally};
use stagedex_vector::{SegmentMetadata, VectorIndex};

const FRAGMENT: u64 = FRAGMENT_ROW_COUNT as u64;
const SHARDS: [Range<u64>; 3] = [0..FRAGMENT, FRAGMENT..FRAGMENT, FRAGMENT..3 * FRAGMENT];

fn run_graph(files: &MemoryFiles, base_segment: Option<&Segment>) -> (TaskGraph, Vec<Segment>) {
    let table = create_table(&generate_vectors(3 * FRAGMENT_ROW_COUNT, 16, 1), 16);
    let layers = LayeredFiles {
        memory: files,
        fallback: files,
    };
    let prefix = base_segment.map_or("base", |_| "appended");
    BuildOptions::new(Metric::L2).with_request(&table, |request| {
        let request = PlanRequest {
            shard_row_ranges: &SHARDS,
            base_segment,
            query_sample: None,
            parallelism: 1,
            ..*request
        };
        let graph = VectorIndex.plan_segment(&request).unwrap();
        let index_type = RecordingIndex::default();
        build_segment_locally(&index_type, &request, &table, &layers, prefix).unwrap();
        (graph, index_type.0.into_inner().unwrap())
    })
}

#[track_caller]
fn check_segments(outputs: &[Segment], model: &Segment, files: &MemoryFiles) {
    for (segment, expected) in outputs[outputs.len() - SHARDS.len()..].iter().zip(SHARDS) {
        let mut rows = Vec::new();
        let mut visit = |addresses: &[RowAddress]| {
            rows.extend(addresses.iter().map(|&it| get_row_number(it) as u64));
        };
        VectorIndex.visit_rows(segment, files, &mut visit).unwrap();
        rows.sort_unstable();
        assert_eq!(rows, Vec::from_iter(expected));
        assert!(rows.is_empty() || segment.files[0] == model.files[0]);
    }
}

#[test]
fn each_segment_has_the_rows_of_its_shard_and_the_shared_model() {
    let files = MemoryFiles::default();
    let (graph, outputs) = run_graph(&files, None);
    assert_eq!(graph.segment_count, 3);
    check_segments(
        &outputs,
        &outputs[graph.model_task.unwrap() as usize],
        &files,
    );
    for (segment, range_index) in outputs[outputs.len() - 3..].iter().zip(0..) {
        for file in segment.files.iter().skip(1) {
            let writer = outputs.iter().position(|it| it.files.contains(file));
            assert_eq!(graph.tasks[writer.unwrap()].range_index, range_index);
        }
    }
}

#[test]
fn output_of_the_model_task_is_a_base_segment() {
    let files = MemoryFiles::default();
    let (graph, outputs) = run_graph(&files, None);
    let model = &outputs[graph.model_task.unwrap() as usize];
    let (graph, outputs) = run_graph(&files, Some(model));
    assert_eq!(graph.model_task, None);
    check_segments(&outputs, model, &files);
}

#[test]
fn build_marks_the_copies_in_all_shards_with_any_number_of_tasks() {
    let shard_row_count = 4 * FRAGMENT_ROW_COUNT;
    let mut vectors = generate_vectors(3 * shard_row_count, 16, 1);
    // The first shard has 100 vectors twice, and shares 300 others with the last.
    for (source, destination, count) in [(0, 100, 100), (200, 2 * shard_row_count, 300)] {
        for index in 0..count {
            vectors[destination + index] = vectors[source + index].clone();
        }
    }
    // The tasks of the second case are so many that their marks are merged. Each partition of the third
    // has several buckets, so that no task can tell which of its rows are unique.
    for (task_memory_bytes, partition_count, expected) in [
        (1 << 30, 400, [500, 0, 300]),
        (96 << 10, 400, [500, 0, 300]),
        (96 << 10, 1, [shard_row_count as u64; 3]),
    ] {
        let options = BuildOptions {
            shard_count: 3,
            task_memory_bytes,
            partition_count: Some(partition_count),
            ..BuildOptions::new(Metric::L2)
        };
        let table = create_table(&vectors, 16);
        let graph = options.with_request(&table, |it| VectorIndex.plan_segment(it).unwrap());
        let tasks = graph.tasks.iter();
        let task_count = tasks
            .filter(|it| graph.stages[it.stage as usize].name == "copies")
            .count();
        assert_eq!(task_count > 48, task_memory_bytes < 1 << 20, "{task_count}");
        let index = TestIndex::build(table, options);
        let count_marks = |it| {
            SegmentMetadata::decode(it)
                .unwrap()
                .marked_row_count
                .unwrap()
        };
        assert_eq!(
            Vec::from_iter(index.segments.iter().map(count_marks)),
            expected
        );
    }
}
