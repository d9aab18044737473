//! Searches of partitions that are long enough for leaves.

mod common;

use common::filter::IndexedFilter;
use common::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use stagedex_core::Metric;
use stagedex_index::AllRows;
use stagedex_vector::VectorQuery;

const ROW_COUNT: usize = 240_000;
const DIMENSION: usize = 64;
const PARTITION_COUNT: u32 = 160;

#[test]
fn leaves_scan_fewer_rows_than_partitions_and_keep_recall_under_filters() {
    let vectors = generate_vectors(ROW_COUNT + 200, DIMENSION, 1);
    let (vectors, queries) = vectors.split_at(ROW_COUNT);
    for metric in [Metric::L2, Metric::Dot] {
        let options = BuildOptions {
            partition_count: Some(PARTITION_COUNT),
            ..BuildOptions::new(metric)
        };
        let index = TestIndex::build(create_table(vectors, DIMENSION), options);
        index.assert_recall(queries);
        let find_distance = |query: &Vec<f32>| index.search_exactly(query, 10, &AllRows)[9].value;
        let max_distances = Vec::from_iter(queries.iter().map(find_distance));
        let count_found_and_scanned = |nprobes| {
            let (mut found_count, mut scanned_count) = (0, 0);
            for (vector, &max_distance) in queries.iter().zip(&max_distances) {
                let query = VectorQuery {
                    nprobes,
                    ..create_query(vector, 10)
                };
                let result = index.search(&query, &AllRows);
                let hits = index.rank_exactly(vector, 10, list_row_numbers(&result.hits));
                found_count += hits.partition_point(|hit| hit.value <= max_distance);
                scanned_count += result.statistics.scanned_row_count;
            }
            (found_count, scanned_count)
        };
        let (found_count, scanned_count) = count_found_and_scanned(None);
        let mut whole = (1..=PARTITION_COUNT).map(Some).map(count_found_and_scanned);
        let (whole_found_count, _) = whole.find(|it| it.1 >= 2 * scanned_count).unwrap();
        assert!(
            whole_found_count < found_count,
            "under {metric:?}, twice the rows in whole partitions have {whole_found_count} neighbors, and leaves {found_count}"
        );
        let predicates: [&dyn Fn(usize) -> bool; 2] =
            [&|row| row % 5 == 0, &|row| vectors[row][0] > 1.5];
        for predicate in predicates {
            let recall = index.measure_recall(queries, &IndexedFilter::new(&index, predicate));
            assert!(recall >= 0.95, "recall is {recall} under {metric:?}");
        }
    }
}

#[test]
fn row_finds_itself_although_its_leaf_is_far() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut draw_vector = |_| {
        let norm = draw_normal(&mut random).exp();
        Vec::from_iter((0..DIMENSION).map(|_| norm * draw_normal(&mut random)))
    };
    let vectors = Vec::from_iter((0..ROW_COUNT).map(&mut draw_vector));
    for partition_count in [None, Some(4)] {
        let options = BuildOptions {
            partition_count,
            ..BuildOptions::new(Metric::L2)
        };
        let index = TestIndex::build(create_table(&vectors, DIMENSION), options);
        for row in (0..ROW_COUNT).step_by(ROW_COUNT / 400) {
            let hits = index
                .search(&create_query(&vectors[row], 10), &AllRows)
                .hits;
            assert_eq!(
                get_row_number(hits[0].address),
                row,
                "partition_count is {partition_count:?}"
            );
        }
    }
}
