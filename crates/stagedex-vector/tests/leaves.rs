//! Searches of partitions that are long enough for leaves.

mod common;

use common::filter::IndexedFilter;
use common::*;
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
