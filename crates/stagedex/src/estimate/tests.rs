//! Runs the real planner on tables that exist only as metadata.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;

use stagedex_build::scheduler::FleetSummary;
use stagedex_build::{JobPlan, SegmentPlanner};
use stagedex_core::{
    ColumnType, DerivedFile, Fragment, IndexKind, IndexSpec, MemoryFiles, PlanRequest, RowSpace,
    Schema,
};
use stagedex_storage::CloudProvider;
use stagedex_worker::IndexPlanner;

use super::duration::compute_thread_seconds;
use super::{BuildMeasurements, BuildWork, create_plan, select_reference};
use crate::api::{Bottleneck, BuildPlan, Fleet, IndexDefinition};

const INDEXES: &str = r#"[
    {"name": "vector", "type": "vector", "column": "embedding", "metric": "cosine"},
    {"name": "text", "type": "text", "columns": ["body"]},
    {"name": "scalar", "type": "scalar", "column": "category"}
]"#;
const FRAGMENT_BYTES: u64 = 84 << 20;
const TEXT_BYTES_PER_ROW: u64 = 408;
const TASK_MEMORY_BYTES: u64 = 1536 << 20;

/// A table like those of `stagedex generate`, and a fleet.
#[derive(Clone, Copy)]
struct Case {
    row_count: u64,
    dimension: u32,
    thread_count: u32,
    worker_count: u64,
    query_node_count: Option<NonZero<u32>>,
    appended_row_count: Option<u64>,
    store_bytes_per_second: Option<NonZero<u64>>,
    store_gets_per_second: Option<NonZero<u64>>,
    store_puts_per_second: Option<NonZero<u64>>,
    cloud_provider: Option<CloudProvider>,
    has_refine_files: bool,
    task_row_count: Option<u64>,
    /// That of the vector index.
    shard_count: usize,
    partition_count: Option<u32>,
}

const PRODUCTION: Case = Case {
    row_count: 2_000_000_000,
    dimension: 768,
    thread_count: 3200,
    worker_count: 400,
    query_node_count: None,
    appended_row_count: None,
    store_bytes_per_second: None,
    store_gets_per_second: None,
    store_puts_per_second: None,
    cloud_provider: None,
    has_refine_files: false,
    task_row_count: None,
    shard_count: 1,
    partition_count: None,
};

fn create_table(case: Case) -> (Schema, RowSpace) {
    let dimension = case.dimension;
    let columns = [
        ("id", ColumnType::Arrow("Int64".into()), 8),
        (
            "embedding",
            ColumnType::new_vector(dimension),
            4 * u64::from(dimension),
        ),
        ("body", ColumnType::Text, TEXT_BYTES_PER_ROW),
        ("category", ColumnType::Arrow("Int32".into()), 4),
    ];
    let row_sizes = columns.clone().map(|(_, _, row_bytes)| row_bytes);
    let columns = columns.map(|(name, column_type, _)| (name, column_type));
    let schema = Schema::new("id").with_columns(columns);
    let column_id = schema.find_column("embedding").unwrap().1.id;
    let fragment_row_count = FRAGMENT_BYTES / row_sizes.iter().sum::<u64>();
    let file = MemoryFiles::default().insert("fragment", &[]);
    let starts = (0..case.row_count).step_by(fragment_row_count as usize);
    let fragments = (0..).zip(starts).map(|(id, start)| {
        let row_count = fragment_row_count.min(case.row_count - start);
        let refine_file = case.has_refine_files.then(|| DerivedFile {
            column_id,
            encoding: "rotated-int8".into(),
            offsets: 0..row_count as u32,
            file: file.clone(),
        });
        Arc::new(Fragment {
            id,
            file: file.clone(),
            row_count: row_count as u32,
            column_bytes: row_sizes.map(|row_bytes| row_bytes * row_count).into(),
            deletions: None,
            key_range: None,
            has_sorted_keys: false,
            derived_files: refine_file.into_iter().collect(),
        })
    });
    (schema, RowSpace::new(fragments.collect()))
}

fn split_shards(rows: &RowSpace, shard_count: usize) -> Vec<Range<u64>> {
    let get_start = |shard: usize| {
        let fragments = &rows.fragments()[..shard * rows.fragments().len() / shard_count];
        fragments.iter().map(|it| u64::from(it.row_count)).sum()
    };
    Vec::from_iter((0..shard_count).map(|shard| get_start(shard)..get_start(shard + 1)))
}

fn plan_work(case: Case) -> BuildWork {
    let (schema, rows) = create_table(case);
    let plan_job = |definition: IndexDefinition| {
        let (mut spec, mut shards) = (IndexSpec::from(definition), rows.as_single_shard().to_vec());
        if let IndexKind::Vector {
            partition_count, ..
        } = &mut spec.kind
        {
            *partition_count = case.partition_count;
            shards = split_shards(&rows, case.shard_count);
        }
        let graph = IndexPlanner.plan_segment(&PlanRequest {
            spec: &spec,
            schema: &schema,
            rows: &rows,
            shard_row_ranges: &shards,
            base_segment: None,
            replaced_segment: None,
            query_sample: None,
            task_row_count: case.task_row_count,
            parallelism: case.thread_count,
            task_memory_bytes: TASK_MEMORY_BYTES,
            min_read_bytes: 4 << 20,
        });
        let fragments = rows.fragments().to_vec();
        JobPlan::new(
            Arc::new(spec),
            Arc::new(schema.clone()),
            fragments,
            graph.unwrap(),
        )
    };
    let definitions: Vec<IndexDefinition> = serde_json::from_str(INDEXES).unwrap();
    let jobs: Vec<_> = definitions.into_iter().map(plan_job).collect();
    let work =
        BuildWork::from_jobs(&jobs, case.worker_count.min(case.thread_count.into())).unwrap();
    let planned_task_count: usize = jobs.iter().map(|job| job.graph.tasks.len()).sum();
    let task_count: u64 = work.iterate_levels().map(|level| level.task_count).sum();
    assert_eq!(task_count, planned_task_count as u64);
    BuildWork {
        shard_count: case.query_node_count,
        ..work
    }
}

fn plan_case(case: Case) -> BuildPlan {
    plan_with_reference(case, None)
}

fn plan_with_reference(case: Case, build: Option<&BuildMeasurements>) -> BuildPlan {
    let fleet = Fleet {
        store_bytes_per_second: case.store_bytes_per_second,
        store_gets_per_second: case.store_gets_per_second,
        store_puts_per_second: case.store_puts_per_second,
        query_node_count: case.query_node_count,
        appended_row_count: case.appended_row_count,
        ..Fleet::default()
    };
    let workers = FleetSummary {
        parallelism: case.thread_count,
        task_memory_bytes: TASK_MEMORY_BYTES,
    };
    let (work, reference) = (
        plan_work(case),
        build.map(|build| ("id".into(), build.clone())),
    );
    let plan = create_plan(&work, workers, case.cloud_provider, fleet, reference);
    assert_eq!(
        plan.task_count,
        work.iterate_levels()
            .map(|level| level.task_count)
            .sum::<u64>()
    );
    assert_eq!(plan.row_count, case.row_count);
    plan
}

/// Returns a build of `case` whose stages have the modelled proportions.
fn create_measurements(
    case: Case,
    task_seconds: f64,
    publication_seconds: f64,
) -> BuildMeasurements {
    let (work, mut seconds_by_stage) = (plan_work(case), BTreeMap::new());
    for level in work.iterate_levels() {
        *seconds_by_stage.entry(level.stage.clone()).or_default() += compute_thread_seconds(level);
    }
    BuildMeasurements {
        work,
        thread_count: case.thread_count,
        query_node_count: case.query_node_count,
        appended_row_count: case.appended_row_count.unwrap_or(0),
        is_first_build: !case.has_refine_files,
        seconds_by_stage,
        task_seconds,
        publication_seconds,
    }
}

#[test]
fn two_billion_rows_have_bounded_tasks_memory_and_requests() {
    let plan = plan_case(PRODUCTION);
    println!("{}", crate::commands::build_plan::format_plan(&plan));
    assert!((10_000..100_000).contains(&plan.task_count));
    for stage in &plan.stages {
        // The worker's scan buffers are added to the planner's limit.
        assert!(
            stage.task_memory_bytes <= TASK_MEMORY_BYTES + (64 << 20),
            "{stage:?}"
        );
    }
    // Without merge rounds, the shuffle alone would take over 100 million requests.
    assert!(plan.traffic.read_request_count < 10_000_000);
    let table_bytes = PRODUCTION.row_count * (768 * 4 + TEXT_BYTES_PER_ROW);
    assert!((table_bytes..2 * table_bytes).contains(&plan.traffic.read_bytes));
}

#[test]
fn two_billion_rows_in_64_shards_take_one_core_workers_under_ten_minutes() {
    for partition_count in [None, Some(262_144)] {
        let plan = plan_case(Case {
            thread_count: 400,
            query_node_count: NonZero::new(128),
            appended_row_count: Some(30_000_000),
            has_refine_files: true,
            shard_count: 64,
            partition_count,
            ..PRODUCTION
        });
        println!("{}", crate::commands::build_plan::format_plan(&plan));
        assert!(plan.estimated_seconds < 600.0);
    }
}

#[test]
fn estimate_respects_the_fleet_and_the_store() {
    let case = Case {
        row_count: 100_000_000,
        dimension: 64,
        thread_count: 16,
        ..PRODUCTION
    };
    let small_fleet = plan_case(case);
    assert!(small_fleet.estimated_seconds > small_fleet.cpu_seconds / 16.0);
    let large_fleet = plan_case(Case {
        thread_count: 128,
        ..case
    });
    assert!(large_fleet.estimated_seconds < small_fleet.estimated_seconds / 4.0);

    let slow_store = plan_case(Case {
        store_bytes_per_second: NonZero::new(1_000_000),
        ..case
    });
    let total_bytes = slow_store.traffic.read_bytes + slow_store.traffic.written_bytes;
    assert!(slow_store.estimated_seconds > total_bytes as f64 / 1e6);

    let doubled_table = plan_case(Case {
        appended_row_count: Some(case.row_count),
        ..case
    });
    assert!(doubled_table.estimated_seconds > 1.9 * small_fleet.estimated_seconds);

    let estimate_with_query_nodes = |count| {
        let query_node_count = NonZero::new(count);
        plan_case(Case {
            query_node_count,
            ..case
        })
        .estimated_seconds
    };
    assert!(
        [0, 8, 1]
            .map(estimate_with_query_nodes)
            .is_sorted_by(|a, b| a < b)
    );
}

/// These are the fleets of `journal/fleet-scaling.md`.
#[test]
fn only_small_tasks_need_a_merge_round() {
    for (thread_count, row_count, task_row_count) in [
        (16, 10_000_000, None),
        (64, 40_000_000, None),
        (200, 125_000_000, None),
        (200, 50_000_000, None),
        (200, 50_000_000, Some(7500)),
        (950, 50_000_000, Some(7500)),
    ] {
        let plan = plan_case(Case {
            row_count,
            task_row_count,
            dimension: 64,
            thread_count,
            store_bytes_per_second: NonZero::new(50_000_000 * u64::from(thread_count)),
            ..PRODUCTION
        });
        println!("{}", crate::commands::build_plan::format_plan(&plan));
        let get_written_bytes = |name: &str| {
            let stage = plan.stages.iter().find(|stage| stage.name == name);
            stage.map_or(0, |stage| stage.traffic.written_bytes)
        };
        let round_count = u64::from(task_row_count.is_some());
        assert!(get_written_bytes("merge") <= round_count * get_written_bytes("shuffle"));
    }
}

#[test]
fn empty_and_tiny_tables_have_finite_estimates() {
    for row_count in [0, 1, 5000] {
        for task_row_count in [None, Some(1)] {
            let plan = plan_case(Case {
                row_count,
                task_row_count,
                ..PRODUCTION
            });
            assert!((0.0..60.0).contains(&plan.estimated_seconds), "{plan:?}");
        }
    }
}

#[test]
fn get_rate_of_a_new_s3_prefix_limits_two_billion_rows() {
    let [first_build, rebuild] = [false, true].map(|has_refine_files| {
        let [unlimited, limited] = [None, Some(CloudProvider::S3)].map(|cloud_provider| {
            let plan = plan_case(Case {
                cloud_provider,
                has_refine_files,
                ..PRODUCTION
            });
            let text = crate::commands::build_plan::format_plan(&plan);
            println!("has_refine_files: {has_refine_files}\n{text}");
            assert_eq!(text.contains("store GET rate"), cloud_provider.is_some());
            plan
        });
        assert_eq!(unlimited.bottleneck, Bottleneck::Workers);
        assert_eq!(limited.bottleneck, Bottleneck::StoreGetRate);
        let min_seconds = limited.traffic.read_request_count as f64 / 5500.0;
        let max_seconds = min_seconds + unlimited.estimated_seconds;
        assert!((min_seconds..max_seconds).contains(&limited.estimated_seconds));
        limited
    });
    assert!(rebuild.traffic.read_bytes < first_build.traffic.read_bytes);
}

#[test]
fn plan_names_the_default_or_overridden_limit_that_sets_its_time() {
    use CloudProvider::{Azure, Gcs, S3};
    const MAX: u64 = u64::MAX;
    // A rate of 0 selects the provider's default.
    for (provider, throughput, get_rate, put_rate, expected) in [
        (S3, 0, MAX, MAX, Bottleneck::Workers),
        (S3, 0, 0, 1, Bottleneck::StorePutRate),
        (S3, 1_000_000, 0, 0, Bottleneck::StoreThroughput),
        (Gcs, 0, MAX, 0, Bottleneck::StoreThroughput),
        (Gcs, MAX, 0, 0, Bottleneck::StoreGetRate),
        (Azure, 0, 0, 0, Bottleneck::StoreThroughput),
        (Azure, MAX, 0, 0, Bottleneck::StoreRequestRate),
        (Azure, MAX, MAX, 0, Bottleneck::Workers),
    ] {
        let plan = plan_case(Case {
            cloud_provider: Some(provider),
            store_bytes_per_second: NonZero::new(throughput),
            store_gets_per_second: NonZero::new(get_rate),
            store_puts_per_second: NonZero::new(put_rate),
            ..PRODUCTION
        });
        assert_eq!(plan.bottleneck, expected, "{plan:?}");
    }
    let plan = plan_case(Case {
        query_node_count: NonZero::new(1),
        ..PRODUCTION
    });
    assert_eq!(plan.bottleneck, Bottleneck::QueryNodes);
}

const REBUILD: Case = Case {
    row_count: 100_000_000,
    thread_count: 100,
    query_node_count: NonZero::new(24),
    appended_row_count: Some(1_500_000),
    has_refine_files: true,
    ..PRODUCTION
};

#[test]
fn estimate_of_an_unchanged_build_is_its_measured_time() {
    for cloud_provider in [None, Some(CloudProvider::S3)] {
        for (task_seconds, publication_seconds) in [(10.0, 0.01), (60.0, 30.0), (5000.0, 2.0)] {
            let build = create_measurements(REBUILD, task_seconds, publication_seconds);
            let case = Case {
                cloud_provider,
                query_node_count: None,
                appended_row_count: None,
                ..REBUILD
            };
            let plan = plan_with_reference(case, Some(&build));
            let ratio = plan.estimated_seconds / (task_seconds + publication_seconds);
            assert!((0.99..1.01).contains(&ratio), "{plan:?}");
        }
    }
}

#[test]
fn measured_rates_scale_to_other_tables_and_fleets() {
    let build = create_measurements(REBUILD, 600.0, 20.0);
    for (case, expected_ratios) in [
        (
            Case {
                row_count: 400_000_000,
                ..REBUILD
            },
            3.2..4.8,
        ),
        (
            Case {
                thread_count: 400,
                ..REBUILD
            },
            0.3..0.6,
        ),
        (
            Case {
                query_node_count: NonZero::new(2),
                ..REBUILD
            },
            2.0..8.0,
        ),
        (
            Case {
                store_bytes_per_second: NonZero::new(100 << 30),
                ..REBUILD
            },
            0.99..1.01,
        ),
        (
            Case {
                store_bytes_per_second: NonZero::new(10 << 20),
                ..REBUILD
            },
            20.0..100.0,
        ),
    ] {
        let ratio = plan_with_reference(case, Some(&build)).estimated_seconds / 620.0;
        assert!(
            expected_ratios.contains(&ratio),
            "{ratio} is not in {expected_ratios:?}"
        );
    }
    // A rebuild reads refine codes instead of vectors.
    let first_build = create_measurements(
        Case {
            has_refine_files: false,
            ..REBUILD
        },
        600.0,
        0.0,
    );
    let seconds = plan_with_reference(REBUILD, Some(&first_build)).estimated_seconds;
    assert!((200.0..500.0).contains(&seconds), "{seconds}");
}

#[test]
fn slow_stage_of_the_reference_is_slow_in_the_plan() {
    let mut build = create_measurements(REBUILD, 600.0, 0.0);
    *build.seconds_by_stage.get_mut("scalar").unwrap() *= 1000.0;
    let plan = plan_with_reference(REBUILD, Some(&build));
    let stage = plan.stages.iter().find(|stage| stage.name == "scalar");
    assert!(stage.unwrap().estimated_seconds > 400.0, "{plan:?}");
}

#[test]
fn reference_is_the_last_comparable_build() {
    let full_build = create_measurements(REBUILD, 60.0, 0.0);
    let mut partial_build = full_build.clone();
    partial_build.work.indexes.truncate(1);
    let tiny_build = create_measurements(
        Case {
            row_count: 1000,
            ..REBUILD
        },
        0.5,
        0.0,
    );
    let select_id = |builds: &[&BuildMeasurements]| {
        let builds = builds.iter().enumerate();
        let builds = builds.map(|(index, &build)| (index.to_string(), build.clone()));
        select_reference(builds, &full_build.work).map(|(id, _)| id)
    };
    assert_eq!(
        select_id(&[&full_build, &full_build, &partial_build, &tiny_build]).unwrap(),
        "1"
    );
    assert_eq!(select_id(&[&partial_build, &tiny_build]).unwrap(), "0");
    assert_eq!(select_id(&[&tiny_build]), None);
}
