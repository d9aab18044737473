//! The recall that calibration gives to other queries, other targets, shards and appended segments.

mod common;

use std::collections::BTreeSet;

use common::recording::RecordingIndex;
use common::search::TestRows;
use common::{
    BuildOptions, FRAGMENT_ROW_COUNT, RowPredicate, TestIndex, create_query, create_table,
    draw_normal, generate_vectors, get_row_number, list_row_numbers,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{Metric, Segment};
use stagedex_index::AllRows;
use stagedex_vector::{SearchScope, SearchedSegment, SegmentMetadata, search_segments};

const QUERY_COUNT: usize = 200;

fn count_scanned_rows(index: &TestIndex, queries: &[Vec<f32>]) -> u64 {
    let search = |vector: &Vec<f32>| index.search(&create_query(vector, 10), &AllRows);
    queries
        .iter()
        .map(|vector| search(vector).statistics.scanned_row_count)
        .sum()
}

/// A row is a topic, a word and noise, and partitions follow the topics. A short question has a word
/// but little of a topic, so its neighbors are in many partitions.
#[test]
fn queries_unlike_the_rows_keep_recall() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut draw_vectors = |count| -> Vec<Vec<f32>> {
        (0..count)
            .map(|_| (0..128).map(|_| draw_normal(&mut random)).collect())
            .collect()
    };
    let (words, noise) = (draw_vectors(6000), draw_vectors(40_000 + QUERY_COUNT));
    let topics = generate_vectors(noise.len(), 128, 2);
    let mut create_vector = |row: usize, topic_weight: f32| -> Vec<f32> {
        let word = &words[random.random_range(0..words.len())];
        (0..128)
            .map(|it| topic_weight * topics[row][it] + 0.12 * word[it] + 0.1 * noise[row][it])
            .collect()
    };
    let rows: Vec<_> = (QUERY_COUNT..noise.len())
        .map(|row| create_vector(row, 1.0))
        .collect();
    let queries: Vec<_> = (0..QUERY_COUNT)
        .map(|row| create_vector(row, 0.15))
        .collect();
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        TestIndex::build(create_table(&rows, 128), BuildOptions::new(metric))
            .assert_recall(&queries);
    }
}

#[test]
fn target_recall_sets_the_recall_and_the_work() {
    for (row_count, dimension) in [(30_000, 48), (30_000, 600), (80_000, 48), (80_000, 600)] {
        let vectors = generate_vectors(QUERY_COUNT + row_count, dimension, 3);
        let (queries, rows) = vectors.split_at(QUERY_COUNT);
        let row_counts = [0.8, 0.99, 1.0].map(|target| {
            let options = BuildOptions {
                target_recall: Some(target),
                ..BuildOptions::new(Metric::L2)
            };
            let index = TestIndex::build(create_table(rows, dimension), options);
            let recall = index.measure_recall(queries, &AllRows);
            assert!(
                recall >= target.min(0.999),
                "recall is {recall} for target {target}"
            );
            count_scanned_rows(&index, queries)
        });
        assert!(row_counts.is_sorted_by(|a, b| a < b), "{row_counts:?}");
    }
}

#[test]
fn shards_that_search_alone_keep_recall_at_any_limit() {
    let mut vectors = generate_vectors(QUERY_COUNT + 32 * FRAGMENT_ROW_COUNT, 32, 4);
    let (queries, rows) = vectors.split_at_mut(QUERY_COUNT);
    let one_fragment = RowPredicate(0.125, |row| row < FRAGMENT_ROW_COUNT);
    for is_ordered in [false, true] {
        if is_ordered {
            rows.sort_by(|a, b| a[0].total_cmp(&b[0]));
        }
        for metric in [Metric::L2, Metric::Dot] {
            let options = BuildOptions {
                shard_count: 4,
                partition_count: Some(40),
                ..BuildOptions::new(metric)
            };
            let index = TestIndex::build(create_table(rows, 32), options);
            let recalls = [
                index.measure_recall_at(queries, 1, &AllRows),
                index.measure_recall(queries, &AllRows),
                index.measure_recall_at(&queries[..50], 200, &AllRows),
                index.measure_recall_at(queries, 10, &one_fragment),
            ];
            assert!(
                recalls.iter().all(|&recall| recall >= 0.95),
                "recalls are {recalls:?} under {metric:?}, is_ordered: {is_ordered}"
            );
        }
    }
}

#[test]
fn appended_segments_are_searched_with_their_base() {
    let vectors = generate_vectors(QUERY_COUNT + 70_000, 32, 5);
    let (queries, rows) = vectors.split_at(QUERY_COUNT);
    let starts = [0, 60_000, 69_000, 69_997, 70_000];
    for metric in [Metric::Cosine, Metric::Dot] {
        let options = BuildOptions {
            partition_count: Some(40),
            ..BuildOptions::new(metric)
        };
        let whole = TestIndex::build(create_table(rows, 32), options);
        let base = &TestIndex::build(create_table(&rows[..starts[1]], 32), options);
        let options = BuildOptions {
            base: Some(base),
            ..options
        };
        let append_rows = |range: &[usize]| {
            TestIndex::build(create_table(&rows[range[0]..range[1]], 32), options)
        };
        let appended: Vec<_> = starts[1..].windows(2).map(append_rows).collect();
        if metric != Metric::Dot {
            assert_eq!(
                appended[0].calibration().scanned_fraction,
                base.calibration().scanned_fraction
            );
            assert_eq!(appended[0].calibration().recall, None);
        }
        let indexes = [base].into_iter().chain(&appended);
        let rows: Vec<_> = indexes
            .map(|index| TestRows {
                index,
                filter: &AllRows,
            })
            .collect();
        let segments = rows.iter().map(|rows| SearchedSegment {
            segment: &rows.index.segment,
            metadata: SegmentMetadata::decode(&rows.index.segment).unwrap(),
            rows,
        });
        let scope = SearchScope {
            segments: &Vec::from_iter(segments),
            column_id: 1,
            exact_ranking_bound: None,
            route: None,
            row_fraction: 1.0,
        };
        let count_found = |vector: &Vec<f32>| {
            let expected = whole.search_exactly(vector, 10, &AllRows);
            let expected = BTreeSet::from_iter(list_row_numbers(&expected));
            let hits = search_segments(&create_query(vector, 10), &scope, &base.context)
                .unwrap()
                .hits;
            let rows = hits
                .iter()
                .map(|(segment, hit)| starts[*segment] + get_row_number(hit.address));
            rows.filter(|row| expected.contains(row)).count()
        };
        let recall =
            queries.iter().map(count_found).sum::<usize>() as f64 / (10 * QUERY_COUNT) as f64;
        assert!(recall >= 0.95, "recall is {recall} under {metric:?}");
    }
}

#[test]
fn segment_built_before_its_model_was_calibrated_adds_little_work() {
    let vectors = generate_vectors(QUERY_COUNT + 72_000, 32, 6);
    let (queries, rows) = vectors.split_at(QUERY_COUNT);
    for metric in [Metric::Cosine, Metric::Dot] {
        let (options, recorder) = (BuildOptions::new(metric), RecordingIndex::default());
        let mut base = TestIndex::build_with(&recorder, create_table(&rows[..60_000], 32), options);
        let outputs = recorder.0.into_inner().unwrap();
        // The first output with the model is that of the task that trained it.
        let has_model = |output: &Segment| output.files.first() == base.segment.files.first();
        base.segment = outputs.into_iter().find(has_model).unwrap();
        let options = BuildOptions {
            base: Some(&base),
            ..options
        };
        let appended = TestIndex::build(create_table(&rows[60_000..], 32), options);
        let rows = [&base, &appended].map(|index| TestRows {
            index,
            filter: &AllRows,
        });
        let segments = rows.each_ref().map(|rows| SearchedSegment {
            segment: &rows.index.segments[0],
            metadata: SegmentMetadata::decode(&rows.index.segments[0]).unwrap(),
            rows,
        });
        let scope = SearchScope {
            segments: &segments,
            column_id: 1,
            exact_ranking_bound: None,
            route: None,
            row_fraction: 1.0,
        };
        let count_rows = |vector: &Vec<f32>| {
            let result = search_segments(&create_query(vector, 10), &scope, &base.context);
            result.unwrap().statistics.scanned_row_count
        };
        let ratio = queries.iter().map(count_rows).sum::<u64>() as f64
            / count_scanned_rows(&base, queries) as f64;
        assert!(ratio < 1.5, "{ratio} times the rows under {metric:?}");
    }
}
