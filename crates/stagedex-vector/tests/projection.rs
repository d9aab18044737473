//! Long vectors: which tables get a projection and refine files, and what a rebuild reads.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use common::{BuildOptions, RowPredicate, TestIndex, create_table, draw_normal, generate_vectors};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use stagedex_core::{
    FileSource, Fragment, FragmentSlice, Metric, PlanRequest, Result, RowAddress, RowSpace,
};
use stagedex_generator::{Generator, GeneratorOptions};
use stagedex_index::{
    AllRows, LayeredFiles, MemoryTable, RowBatch, RowSource, build_segments_locally,
};
use stagedex_vector::VectorIndex;

const DIMENSION: usize = 600;
const ROW_COUNT: usize = 12_000;
const QUERY_COUNT: usize = 150;

/// Takes a row's number, a column and a value of ordinary data.
type ValueMap<'a> = &'a mut dyn FnMut(usize, usize, f32) -> f32;

/// Returns the index, whose recall this checks, and the queries.
#[track_caller]
fn build_index(metric: Metric, map_value: ValueMap<'_>) -> (TestIndex, Vec<Vec<f32>>) {
    let mut vectors = generate_vectors(ROW_COUNT + QUERY_COUNT, DIMENSION, 1);
    for (row, vector) in vectors.iter_mut().enumerate() {
        for (column, value) in vector.iter_mut().enumerate() {
            *value = map_value(row, column, *value);
        }
    }
    let mut queries = vectors.split_off(ROW_COUNT);
    // One miss of a query that is repeated 75 times would cost 0.05.
    queries.sort_by(|a, b| a[0].total_cmp(&b[0]));
    queries.dedup();
    let index = TestIndex::build(create_table(&vectors, DIMENSION), BuildOptions::new(metric));
    index.assert_recall(&queries);
    (index, queries)
}

fn is_projected(index: &TestIndex) -> bool {
    !index.derived_files[0].is_empty()
}

/// Counts the vectors that a build reads.
struct CountingRows<'a>(&'a MemoryTable, AtomicUsize);

impl RowSource for CountingRows<'_> {
    fn scan_rows(
        &self,
        slices: &[FragmentSlice],
        columns: &[&str],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        if columns.contains(&"embedding") {
            self.1.fetch_add(
                slices.iter().map(|it| it.offsets.len()).sum(),
                Ordering::Relaxed,
            );
        }
        self.0.scan_rows(slices, columns, visit)
    }
}

struct Rebuild {
    index: TestIndex,
    read_vector_count: usize,
    written_file_count: usize,
}

fn rebuild_index(old: TestIndex, metric: Metric) -> Rebuild {
    let layers = LayeredFiles {
        memory: &old.files,
        fallback: &*old.files,
    };
    let source = CountingRows(&old.table, AtomicUsize::new(0));
    let attach_files = |fragment: &Arc<Fragment>| {
        Arc::new(Fragment {
            derived_files: old.derived_files[fragment.id as usize].clone(),
            ..Fragment::clone(fragment)
        })
    };
    // The tasks then start and end within the refine files.
    let options = BuildOptions {
        task_row_count: Some(1700),
        ..BuildOptions::new(metric)
    };
    let build = options.with_request(&old.table, |request| {
        let rows = &RowSpace::new(request.rows.fragments().iter().map(attach_files).collect());
        let request = PlanRequest { rows, ..*request };
        build_segments_locally(&VectorIndex, &request, &source, &layers, "rebuilt").unwrap()
    });
    let (read_vector_count, written_file_count) =
        (source.1.into_inner(), build.derived_files.len());
    let mut index = TestIndex::from_build(old.table, metric, old.files, build);
    for (files, old_files) in index.derived_files.iter_mut().zip(old.derived_files) {
        files.extend(old_files);
    }
    Rebuild {
        index,
        read_vector_count,
        written_file_count,
    }
}

#[test]
fn decaying_spectrum_takes_under_170_resident_bytes_a_row() {
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        let (index, queries) = build_index(metric, &mut |_, _, value| value);
        let sizes = index.partition_files().iter().map(|it| it.content_length);
        assert!(sizes.sum::<u64>() < 170 * ROW_COUNT as u64);
        assert!(index.measure_recall(&queries, &RowPredicate(0.1, |row| row % 10 == 0)) >= 0.95);
    }
}

#[test]
fn rows_that_suit_no_projection_keep_their_residuals() {
    let (mut random, centers) = (
        SmallRng::seed_from_u64(2),
        generate_vectors(20, DIMENSION, 3),
    );
    let maps: [ValueMap<'_>; 5] = [
        &mut |_, _, _| draw_normal(&mut random),
        &mut |_, _, value| value + 10.0,
        &mut |_, column, value| if column == 3 { value * 1000.0 } else { value },
        &mut |row, column, value| value + if row % 3 == column { 1000.0 } else { 0.0 },
        &mut |row, column, value| {
            centers
                .get(row % 200)
                .map_or(value, |it| it[column] + 1e-3 * value)
        },
    ];
    for (position, map) in maps.into_iter().enumerate() {
        println!("map {position}");
        assert!(!is_projected(&build_index(Metric::L2, map).0));
    }
}

#[test]
fn outliers_copies_and_extreme_scales_keep_the_projection() {
    let maps: [ValueMap<'_>; 6] = [
        &mut |row, _, value| if row % 300 == 299 { value * 1e4 } else { value },
        &mut |row, column, value| {
            if row % 2 == 0 {
                1.0 / (1 + column) as f32
            } else {
                value
            }
        },
        &mut |_, column, value| if column < 40 { value } else { 0.0 },
        &mut |_, _, value| value + 0.2,
        &mut |_, _, value| value * 1e-12,
        &mut |_, _, value| value * 1e15,
    ];
    for (position, map) in maps.into_iter().enumerate() {
        for metric in [Metric::L2, Metric::Dot] {
            println!("map {position}, {metric:?}");
            assert!(is_projected(&build_index(metric, map).0));
        }
    }
}

#[test]
fn rebuild_under_any_metric_reads_refine_codes_and_restores_deleted_rows() {
    let mut vectors = generate_vectors(60_000 + QUERY_COUNT, DIMENSION, 4);
    let queries = vectors.split_off(60_000);
    vectors[5].clear();
    vectors[6].fill(0.0);
    let mut table = create_table(&vectors, DIMENSION);
    table.deleted_rows = (0..3000).map(|it| RowAddress::new(1, 2 * it)).collect();
    let mut first = TestIndex::build(table, BuildOptions::new(Metric::Cosine));
    assert_eq!(first.row_count(), 60_000 - 3000 - 2);
    first.table.deleted_rows.clear();
    let rebuild = rebuild_index(first, Metric::L2);
    assert_eq!(
        (rebuild.index.row_count(), rebuild.written_file_count),
        (60_000 - 1, 0)
    );
    assert!(rebuild.read_vector_count < 10_000);
    rebuild.index.assert_recall(&queries);
}

#[test]
fn rebuild_replaces_a_damaged_refine_file() {
    let (first, queries) = build_index(Metric::L2, &mut |_, _, value| value);
    let damaged = first.derived_files[0][0].clone();
    let expected = first.files.read_file(&damaged.file).unwrap();
    first.files.insert(&damaged.file.path, &[]);
    let Rebuild { index, .. } = rebuild_index(first, Metric::L2);
    let replacement = &index.derived_files[0][0];
    assert_eq!(replacement.offsets, damaged.offsets);
    assert!(index.files.read_file(&replacement.file).unwrap() == expected);
    index.assert_recall(&queries);
}

#[test]
fn appended_rows_get_refine_files_and_keep_recall_after_drift() {
    let (base, _) = build_index(Metric::L2, &mut |_, _, value| value);
    let options = BuildOptions {
        base: Some(&base),
        ..BuildOptions::new(Metric::L2)
    };
    // Reversed rows have most of their variance outside the projection.
    for (row_count, is_reversed) in [(3, false), (2000, false), (2000, true), (15_000, true)] {
        let mut vectors = generate_vectors(row_count + QUERY_COUNT, DIMENSION, 1);
        vectors
            .iter_mut()
            .filter(|_| is_reversed)
            .for_each(|it| it.reverse());
        let queries = vectors.split_off(row_count);
        let index = TestIndex::build(create_table(&vectors, DIMENSION), options);
        assert!(is_projected(&index) && index.segment.files[0] == base.segment.files[0]);
        index.assert_recall(&queries);
    }
}

/// A row of a small cluster may be stored under the centroid of another. Its tail is then aligned with
/// that of a query from its cluster, and neither searches nor calibration may overlook it.
#[test]
fn partitions_with_several_clusters_have_the_calibrated_recall() {
    let options = GeneratorOptions {
        dimension: 1024,
        ..GeneratorOptions::default()
    };
    let generator = Generator::new(options).unwrap();
    let vectors = Vec::from_iter((0..60_300).map(|index| generator.generate_vector_query(index)));
    let (queries, rows) = vectors.split_at(300);
    let options = BuildOptions {
        partition_count: Some(300),
        ..BuildOptions::new(Metric::Cosine)
    };
    let index = TestIndex::build(create_table(rows, 1024), options);
    assert!(is_projected(&index));
    let recall = index.measure_recall_at(queries, 10, &AllRows);
    assert!(recall >= 0.965, "recall is {recall}");
}
