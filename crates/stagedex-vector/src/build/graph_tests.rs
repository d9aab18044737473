//! Plans tables of production size, which exist only as metadata, for 400 workers of 4 GiB.

use std::collections::BTreeMap;

use crate::VectorIndex;
use crate::shape::CodeShape;
use stagedex_core::{
    ColumnType, Fragment, IndexKind, IndexSpec, MemoryFiles, Metric, RowSpace, Schema, Segment,
};
use stagedex_index::IndexType;
use std::sync::Arc;

use super::segment::create_metadata;
use super::*;

const WORKER_COUNT: u32 = 400;
const TASK_MEMORY_BYTES: u64 = 1150 << 20;
const FRAGMENT_ROW_COUNT: u64 = 25_000;
const TABLE_ROW_COUNT: u64 = 2_000_000_000;

fn plan_graph(
    row_count: u64,
    shard_count: u64,
    metric: Metric,
    base_segment: Option<&Segment>,
) -> TaskGraph {
    plan_graph_with(768, row_count, shard_count, metric, |request| {
        VectorIndex.plan_segment(&PlanRequest {
            base_segment,
            ..*request
        })
    })
}

fn plan_graph_with(
    dimension: u32,
    row_count: u64,
    shard_count: u64,
    metric: Metric,
    plan_segment: impl FnOnce(&PlanRequest<'_>) -> Result<TaskGraph>,
) -> TaskGraph {
    let schema = &Schema::new("id").with_columns([
        ("id", ColumnType::Arrow("Int64".into())),
        ("embedding", ColumnType::new_vector(dimension)),
    ]);
    let file = MemoryFiles::default().insert("fragment", &[]);
    let create_fragment = |id| Fragment {
        id,
        file: file.clone(),
        row_count: FRAGMENT_ROW_COUNT as u32,
        column_bytes: vec![8 * FRAGMENT_ROW_COUNT, 1536 * FRAGMENT_ROW_COUNT],
        deletions: None,
        key_range: None,
        has_sorted_keys: false,
        derived_files: Vec::new(),
    };
    let fragments = (0..(row_count / FRAGMENT_ROW_COUNT) as u32).map(create_fragment);
    let shard_row_count = row_count / shard_count;
    let shards = (0..shard_count).map(|it| it * shard_row_count..(it + 1) * shard_row_count);
    let kind = IndexKind::Vector {
        column: "embedding".into(),
        metric,
        partition_count: None,
        quantizer: None,
        target_recall: None,
    };
    let name = "vectors".into();
    let graph = plan_segment(&PlanRequest {
        spec: &IndexSpec { name, kind },
        schema,
        rows: &RowSpace::new(fragments.map(Arc::new).collect()),
        shard_row_ranges: &Vec::from_iter(shards),
        base_segment: None,
        replaced_segment: None,
        query_sample: None,
        task_row_count: None,
        parallelism: WORKER_COUNT,
        task_memory_bytes: TASK_MEMORY_BYTES,
        min_read_bytes: 4 << 20,
    });
    graph.unwrap()
}

fn count_tasks_by_stage(graph: &TaskGraph) -> BTreeMap<&str, u32> {
    let mut counts = BTreeMap::new();
    for task in &graph.tasks {
        let stage = &graph.stages[usize::from(task.stage)];
        *counts.entry(stage.name.as_str()).or_default() += 1;
    }
    counts
}

#[test]
fn two_billion_rows_need_no_merge_round_and_no_task_reads_all_reports() {
    for shard_count in [4, 16, 64] {
        let graph = plan_graph(TABLE_ROW_COUNT, shard_count, Metric::Cosine, None);
        let counts = count_tasks_by_stage(&graph);
        println!("{counts:?}");
        assert!(!counts.contains_key("merge"));
        assert!(counts["shuffle"].min(counts["partition"]) >= 4 * WORKER_COUNT);
        for task in &graph.tasks {
            assert!(task.memory_bytes <= TASK_MEMORY_BYTES);
            let get_stage_name = |stage| graph.stages[usize::from(stage)].name.as_str();
            if get_stage_name(task.stage) == "calibrate" {
                let input_count: usize = task.dependencies.iter().map(|it| it.len()).sum();
                assert!(input_count <= 1024, "{input_count} inputs");
                for inputs in task.dependencies.iter().filter(|inputs| inputs.len() > 64) {
                    // Such a task reads the shuffle or the partition tasks of its own shard.
                    for input in inputs.clone().map(|index| &graph.tasks[index as usize]) {
                        assert!(["shuffle", "partition"].contains(&get_stage_name(input.stage)));
                        assert_eq!(input.range_index, task.range_index);
                    }
                }
            }
        }
    }
}

#[test]
fn few_inputs_and_many_tasks_follow_a_shuffle_of_thousands_of_small_tasks() {
    let graph = plan_graph_with(64, 50_000_000, 2, Metric::Cosine, |request| {
        VectorIndex.plan_segment(&PlanRequest {
            task_row_count: Some(7500),
            ..*request
        })
    });
    let counts = count_tasks_by_stage(&graph);
    assert!(counts["shuffle"] > 6000, "{counts:?}");
    assert!(counts["partition"] >= WORKER_COUNT / 2, "{counts:?}");
    assert!(counts["merge"] <= counts["partition"], "{counts:?}");
    for task in &graph.tasks {
        let input_counts = task.dependencies.iter().map(|inputs| inputs.len());
        assert!(input_counts.max() <= Some(128), "{task:?}");
    }
}

#[test]
fn largest_default_model_fits_the_workers_with_or_without_a_projection() {
    let graph = plan_graph(4 * TABLE_ROW_COUNT, 64, Metric::Cosine, None);
    let plan = Plan::decode(&graph.parameters).unwrap();
    let counts = [true, false].map(|it| plan.limit_partition_count(CodeShape::new(768, it)));
    assert_eq!(counts, [262_144, 115_307]);
    assert!(
        graph
            .tasks
            .iter()
            .all(|task| task.memory_bytes <= TASK_MEMORY_BYTES)
    );
}

#[test]
fn catch_up_of_short_lists_is_not_calibrated_and_uses_the_whole_fleet() {
    for metric in [Metric::Cosine, Metric::Dot] {
        let graph = plan_graph(TABLE_ROW_COUNT, 16, metric, None);
        let plan = Plan::decode(&graph.parameters).unwrap();
        let mut metadata = create_metadata(&plan, None);
        (metadata.partition_count, metadata.is_projected) = (plan.partition_count, true);
        let base_segment = Segment {
            files: vec![MemoryFiles::default().insert("model", &[])],
            metadata: metadata.encode(),
            ..Segment::default()
        };
        let graph = plan_graph(4_000_000, 16, metric, Some(&base_segment));
        let counts = count_tasks_by_stage(&graph);
        assert_eq!(
            Plan::decode(&graph.parameters).unwrap().held_out_row_count,
            0
        );
        assert!(counts["shuffle"] >= WORKER_COUNT);
    }
}

#[test]
fn projection_and_partition_count_do_not_depend_on_the_fleet() {
    for dimension in [64, 768, 3072, 4096] {
        for row_count in [FRAGMENT_ROW_COUNT, TABLE_ROW_COUNT] {
            let [small, large] = [(1, 128 << 20), (WORKER_COUNT, 2 << 30)].map(|fleet| {
                let graph = plan_graph_with(dimension, row_count, 1, Metric::L2, |request| {
                    VectorIndex.plan_segment(&PlanRequest {
                        parallelism: fleet.0,
                        task_memory_bytes: fleet.1,
                        ..*request
                    })
                });
                let plan = Plan::decode(&graph.parameters).unwrap();
                (plan.expects_projection, plan.partition_count)
            });
            assert_eq!(small, large, "{row_count} rows of dimension {dimension}");
        }
    }
}

#[test]
fn plan_of_an_earlier_release_is_refused() {
    let error = Plan::decode(&codec::encode(&("embedding", 1, "id", 768)))
        .err()
        .unwrap();
    assert!(error.message.contains("earlier release"), "{error}");
}
