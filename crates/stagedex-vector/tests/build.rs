//! Task graphs, memory bounds, model reuse and the coverage of rows.

mod common;

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringViewArray};
use bytes::Bytes;
use common::{
    BuildOptions, RowPredicate, TestIndex, create_query, create_table, generate_vectors,
    get_row_number,
};
use stagedex_core::{
    ErrorKind, FileRef, FileSource, Fragment, Key, Metric, PlanRequest, Result, RowAddress,
    RowSpace, TaskGraph,
};
use stagedex_index::{AllRows, IndexType, MemoryTable, RowSource, TaskContext};
use stagedex_vector::VectorIndex;

fn plan_graph(table: &MemoryTable, options: BuildOptions<'_>) -> TaskGraph {
    options
        .with_request(table, |request| VectorIndex.plan_segment(request))
        .unwrap()
}

fn list_stage_names(graph: &TaskGraph) -> Vec<&str> {
    graph
        .stages
        .iter()
        .map(|stage| stage.name.as_str())
        .collect()
}

fn list_indexed_rows(index: &TestIndex) -> Vec<usize> {
    let mut rows = Vec::new();
    let mut visit =
        |addresses: &[RowAddress]| rows.extend(addresses.iter().copied().map(get_row_number));
    VectorIndex
        .visit_rows(&index.segment, &*index.files, &mut visit)
        .unwrap();
    rows.sort_unstable();
    rows
}

#[test]
fn merge_rounds_keep_every_live_row_once() {
    let vectors = generate_vectors(50_100, 16, 1);
    let mut table = create_table(&vectors[..50_000], 16);
    table.deleted_rows = (0..100).map(|offset| RowAddress::new(0, offset)).collect();
    let options = BuildOptions {
        task_row_count: Some(300),
        task_memory_bytes: 256 << 10,
        min_read_bytes: 64 << 10,
        ..BuildOptions::new(Metric::L2)
    };
    let graph = plan_graph(&table, options);
    assert_eq!(
        list_stage_names(&graph),
        [
            "sample",
            "train",
            "shuffle",
            "merge",
            "partition",
            "calibrate"
        ]
    );
    let mut shuffle_tasks = graph.tasks.iter().filter(|task| task.stage == 2);
    assert!(shuffle_tasks.all(|task| task.rows.end - task.rows.start <= 300));
    let index = TestIndex::build(table, options);
    assert_eq!(list_indexed_rows(&index), Vec::from_iter(100..50_000));
    index.assert_recall(&vectors[50_000..]);
}

#[test]
fn skew_that_the_model_never_saw_stays_within_memory() {
    let vectors = generate_vectors(30_000, 16, 2);
    let base = TestIndex::build(create_table(&vectors, 16), BuildOptions::new(Metric::L2));
    let task_memory_bytes = 1 << 20;
    let options = BuildOptions {
        base: Some(&base),
        task_memory_bytes,
        ..BuildOptions::new(Metric::L2)
    };
    let index = TestIndex::build(
        create_table(&vec![vectors[0].clone(); 100_000], 16),
        options,
    );
    // A partition file is as large as the rows that its task held at once.
    let files = index.partition_files();
    assert!(
        files
            .iter()
            .all(|file| file.content_length < task_memory_bytes / 4)
    );
    assert_eq!(list_indexed_rows(&index), Vec::from_iter(0..100_000));
    index.assert_recall(&vectors[..5]);
}

#[test]
fn small_input_reuses_the_model_in_one_task() {
    let vectors = generate_vectors(43_100, 32, 3);
    for metric in [Metric::L2, Metric::Dot] {
        let base = TestIndex::build(
            create_table(&vectors[..40_000], 32),
            BuildOptions::new(metric),
        );
        let options = BuildOptions {
            base: Some(&base),
            ..BuildOptions::new(metric)
        };
        for (row_count, drift) in [(3, 0.0), (3000, 0.0), (3000, 3.0)] {
            let shift_vector =
                |vector: &Vec<f32>| vector.iter().map(|value| value + drift).collect();
            let fresh: Vec<_> = vectors[40_000..].iter().map(shift_vector).collect();
            let table = create_table(&fresh[..row_count], 32);
            assert_eq!(plan_graph(&table, options).tasks.len(), 1);
            let index = TestIndex::build(table, options);
            assert_eq!(index.segment.files[0], base.segment.files[0]);
            index.assert_recall(&fresh[3000..]);
        }
    }
}

#[test]
fn unsuitable_model_is_not_reused() {
    let vectors = generate_vectors(5000, 8, 4);
    for (base_row_count, base_metric) in [(0, Metric::L2), (10, Metric::L2), (5000, Metric::Dot)] {
        let base = TestIndex::build(
            create_table(&vectors[..base_row_count], 8),
            BuildOptions::new(base_metric),
        );
        let options = BuildOptions {
            base: Some(&base),
            ..BuildOptions::new(Metric::L2)
        };
        let index = TestIndex::build(create_table(&vectors, 8), options);
        assert!(!base.segment.files.contains(&index.segment.files[0]));
    }
}

#[test]
fn text_keys_follow_their_rows() {
    let vectors = generate_vectors(5000, 8, 5);
    let embeddings = create_table(&vectors, 8).batches[0].column(1).clone();
    let keys = StringViewArray::from_iter_values((0..5000).map(|row| format!("kéy {row}")));
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(keys) as ArrayRef),
        ("embedding", embeddings),
    ]);
    let options = BuildOptions {
        task_row_count: Some(1000),
        ..BuildOptions::new(Metric::L2)
    };
    let index = TestIndex::build(MemoryTable::new("id", vec![batch.unwrap()]), options);
    for hit in index
        .search(&create_query(&vectors[0], 5000), &AllRows)
        .hits
    {
        assert_eq!(hit.key, Key::Text(format!("kéy {}", hit.address.offset())));
    }
}

#[test]
fn two_billion_rows_need_a_linear_number_of_reads() {
    let table = create_table(&generate_vectors(1, 768, 6), 768);
    let template = table.create_row_space().fragments()[0].clone();
    let fragments = (0..20_000).map(|id| {
        Arc::new(Fragment {
            id,
            row_count: 100_000,
            ..(*template).clone()
        })
    });
    let rows = &RowSpace::new(fragments.collect());
    let options = BuildOptions {
        parallelism: 3200,
        task_memory_bytes: 2 << 30,
        min_read_bytes: 4 << 20,
        ..BuildOptions::new(Metric::Cosine)
    };
    let graph = options
        .with_request(&table, |request| {
            VectorIndex.plan_segment(&PlanRequest { rows, ..*request })
        })
        .unwrap();
    let mut is_needed = vec![false; graph.tasks.len()];
    for (task, index) in graph.tasks.iter().zip(0..) {
        assert!(task.memory_bytes < options.task_memory_bytes);
        for dependency in task.dependencies.iter().cloned().flatten() {
            assert!(dependency < index);
            is_needed[dependency as usize] = true;
        }
    }
    assert_eq!(
        is_needed.iter().position(|is_needed| !is_needed),
        Some(graph.tasks.len() - 1)
    );
    let read_count: usize = graph
        .tasks
        .iter()
        .flat_map(|task| &task.dependencies)
        .map(|range| range.len())
        .sum();
    println!("{} tasks, {read_count} reads", graph.tasks.len());
    assert!(graph.tasks.len() < 50_000 && read_count < 100 * graph.tasks.len());
}

#[test]
fn invalid_definitions_are_refused() {
    let options = BuildOptions::new(Metric::L2);
    let mut without_vectors = create_table(&[vec![1.0]], 1);
    without_vectors.schema.columns[1].column_type = stagedex_core::ColumnType::Text;
    let cases = [
        (
            create_table(&[vec![1.0; 4097]], 4097),
            None,
            "dimension 4097",
        ),
        (
            create_table(&[vec![1.0]], 1),
            Some(0),
            "partition_count is 0",
        ),
        (
            create_table(&[vec![1.0]], 1),
            Some(u32::MAX),
            "partition_count",
        ),
        (
            without_vectors,
            None,
            "\"embedding\" is not a vector column",
        ),
    ];
    for (table, partition_count, expected) in cases {
        let options = BuildOptions {
            partition_count,
            ..options
        };
        let error = options
            .with_request(&table, |request| VectorIndex.plan_segment(request))
            .unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn truncated_files_are_reported_as_damaged() {
    let index = TestIndex::build(
        create_table(&generate_vectors(100, 8, 7), 8),
        BuildOptions::new(Metric::L2),
    );
    for (file_index, file) in index.segment.files.iter().enumerate() {
        for length in [0, 7, 64, 500, usize::MAX] {
            let (content, mut segment) =
                (index.files.get(&file.path).unwrap(), index.segment.clone());
            let path = format!("truncated-{length}-{}", file.path);
            segment.files[file_index] = index
                .files
                .insert(&path, &[content.slice(..length.min(content.len() - 1))]);
            let errors = [
                VectorIndex
                    .visit_rows(&segment, &*index.files, &mut |_| {})
                    .err(),
                index
                    .try_search(
                        &segment,
                        &index.context,
                        &create_query(&[1.0; 8], 100),
                        &AllRows,
                    )
                    .err(),
            ];
            let expected = Some(ErrorKind::DamagedFile { path });
            assert_eq!(
                errors.map(|error| error.map(|it| it.kind)),
                [expected.clone(), expected]
            );
        }
    }
}

#[test]
fn reused_model_keeps_recall_after_the_rows_drift() {
    let vectors = generate_vectors(60_150, 32, 8);
    let move_vector = |vector: &Vec<f32>| vector.iter().rev().map(|value| value + 0.4).collect();
    let drifted: Vec<_> = vectors[30_000..].iter().map(move_vector).collect();
    let (queries, drifted) = drifted.split_at(150);
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        let options = BuildOptions::new(metric);
        let base = TestIndex::build(create_table(&vectors[..30_000], 32), options);
        for (row_count, task_row_count) in [(2000, None), (30_000, None), (30_000, Some(9000))] {
            let options = BuildOptions {
                base: Some(&base),
                task_row_count,
                ..options
            };
            let index = TestIndex::build(create_table(&drifted[..row_count], 32), options);
            assert_eq!(index.segment.files[0], base.segment.files[0]);
            assert_eq!(index.calibration().recall.is_some(), row_count > 2000);
            index.assert_recall(queries);
            index.assert_recall(&vectors[..150]);
            let recall = index.measure_recall(queries, &RowPredicate(0.05, |row| row % 20 == 0));
            assert!(
                recall >= 0.95,
                "filtered recall is {recall} under {metric:?}"
            );
        }
    }
}

#[test]
fn task_refuses_a_worker_that_cannot_hold_the_model() {
    struct NoContext;
    impl TaskContext for NoContext {
        fn files(&self) -> &dyn FileSource {
            unreachable!("the task must fail before it reads a file")
        }
        fn rows(&self) -> &dyn RowSource {
            unreachable!("the task must fail before it reads a row")
        }
        fn write_file(&self, _: &str, _: Vec<Bytes>) -> Result<FileRef> {
            unreachable!("the task must fail before it writes a file")
        }
        fn report_progress(&self) -> Result<()> {
            Ok(())
        }
    }
    let table = create_table(&generate_vectors(5_000, 16, 1), 16);
    let mut task = BuildOptions::new(Metric::L2).with_request(&table, |request| {
        let graph = VectorIndex.plan_segment(request).unwrap();
        let (spec, schema) = (request.spec.clone().into(), request.schema.clone().into());
        let last_task = graph.tasks.len() as u32 - 1;
        graph.create_assignment(last_task, &spec, &schema, request.rows, |_| Arc::default())
    });
    task.task.memory_bytes = 1_000;
    let error = VectorIndex.run_task(&task, &NoContext).unwrap_err();
    assert_eq!(error.kind, ErrorKind::TooLarge);
    assert!(error.message.contains("--memory-limit"), "{error}");
}
