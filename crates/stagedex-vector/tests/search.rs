//! Filters, limits and the validation of queries.

mod common;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use common::filter::IndexedFilter;
use common::{
    BuildOptions, RowPredicate, TestIndex, create_query, create_table, generate_vectors,
    get_row_number,
};
use stagedex_core::{ErrorKind, Key, Metric};
use stagedex_index::{AllRows, RowFilter};
use stagedex_vector::{ExactSearch, VectorQuery, find_omitted_rows};

const ROW_COUNT: usize = 120_000;
const DIMENSION: usize = 32;

/// The rows of the table, followed by the queries.
static VECTORS: LazyLock<Vec<Vec<f32>>> =
    LazyLock::new(|| generate_vectors(ROW_COUNT + 240, DIMENSION, 1));
static INDEX: LazyLock<TestIndex> = LazyLock::new(|| build_index(Metric::L2));

fn build_index(metric: Metric) -> TestIndex {
    TestIndex::build(
        create_table(&VECTORS[..ROW_COUNT], DIMENSION),
        BuildOptions::new(metric),
    )
}

fn get_queries() -> &'static [Vec<f32>] {
    &VECTORS[ROW_COUNT..][..60]
}

#[test]
fn selective_filters_keep_recall() {
    for period in [2, 100, 10_000, 50_000] {
        let filter = RowPredicate(1.0 / period as f64, |row| row % period == 1);
        let recall = INDEX.measure_recall(get_queries(), &filter);
        assert!(recall >= 0.95, "recall is {recall} for period {period}");
    }
}

#[test]
fn filters_that_are_far_from_the_query_keep_recall() {
    let queries: Vec<_> = VECTORS[ROW_COUNT..]
        .iter()
        .filter(|query| query[0] < 0.0)
        .cloned()
        .collect();
    let first_count = get_queries().iter().filter(|query| query[0] < 0.0).count();
    for index in [&*INDEX, &build_index(Metric::Dot)] {
        for (threshold, selectivity) in [(0.0, 0.5), (3.0, 0.01), (5.0, 1e-4)] {
            let filter = RowPredicate(selectivity, |row| VECTORS[row][0] > threshold);
            for queries in [&queries[..first_count], &queries] {
                let recall = index.measure_recall(queries, &filter);
                assert!(
                    recall >= 0.95,
                    "recall is {recall} for threshold {threshold} and {} queries",
                    queries.len()
                );
            }
        }
    }
}

#[test]
fn indexed_filters_keep_recall_at_a_bounded_cost() {
    let count_bytes = |filter: &dyn RowFilter| -> u64 {
        let search = |vector: &Vec<f32>| INDEX.search(&create_query(vector, 10), filter);
        get_queries()
            .iter()
            .map(|vector| search(vector).statistics.scanned_bytes)
            .sum()
    };
    let predicates: [fn(usize) -> bool; 6] = [
        |row| row % 10 == 1,
        |row| row % 100 == 1,
        |row| row % 1000 == 1,
        |row| row % 20_000 == 1,
        |row| VECTORS[row][0] > 3.0,
        |row| VECTORS[row][0] > 5.0,
    ];
    for (index, predicate) in predicates.into_iter().enumerate() {
        let filter = IndexedFilter::new(&INDEX, predicate);
        let recall = INDEX.measure_recall(get_queries(), &filter);
        assert!(recall >= 0.95, "recall is {recall} for filter {index}");
        let ratio = count_bytes(&filter) as f64 / count_bytes(&AllRows) as f64;
        assert!(ratio < 3.0, "filter {index} reads {ratio} times the bytes");
    }
}

#[test]
fn deleting_the_nearest_rows_keeps_recall() {
    let measure_recall = |query: &Vec<f32>| {
        let nearest = INDEX.search_exactly(query, 1000, &AllRows);
        let deleted: BTreeSet<_> = nearest
            .iter()
            .map(|hit| get_row_number(hit.address))
            .collect();
        INDEX.measure_recall(
            std::slice::from_ref(query),
            &RowPredicate(0.99, |row| !deleted.contains(&row)),
        )
    };

    let recall = get_queries().iter().map(measure_recall).sum::<f64>() / get_queries().len() as f64;
    assert!(recall >= 0.95, "recall is {recall}");
}

#[test]
fn largest_limit_is_filled_with_distinct_ordered_rows() {
    let hits = INDEX
        .search(&create_query(&get_queries()[0], 100_000), &AllRows)
        .hits;
    assert!(hits.is_sorted_by_key(|hit| (hit.value, hit.key.clone())));
    let addresses: BTreeSet<_> = hits.iter().map(|hit| hit.address).collect();
    assert_eq!(addresses.len(), 100_000);
    let expected = INDEX.search_exactly(&get_queries()[0], 100_000, &AllRows);
    assert!(
        expected
            .iter()
            .filter(|hit| addresses.contains(&hit.address))
            .count()
            >= 99_000
    );
}

#[test]
fn indexed_row_is_its_own_nearest_neighbor() {
    for row in (0..ROW_COUNT).step_by(997) {
        let hit = INDEX
            .search(&create_query(&VECTORS[row], 1), &AllRows)
            .hits
            .remove(0);
        assert_eq!((hit.key, hit.value), (Key::Signed(row as i64), 0.0));
    }
}

#[test]
fn nprobes_sets_the_work_but_still_fills_the_limit() {
    let search = |nprobes, limit| {
        INDEX.search(
            &VectorQuery {
                nprobes: Some(nprobes),
                ..create_query(&get_queries()[0], limit)
            },
            &AllRows,
        )
    };
    let row_counts =
        [1, 10, u32::MAX].map(|nprobes| search(nprobes, 1).statistics.scanned_row_count);
    assert!(row_counts[0] < row_counts[1] && row_counts[1] < 5000);
    // Lists are skipped only if their radius excludes all their rows.
    assert!(row_counts[2] > ROW_COUNT as u64 / 2);
    assert_eq!(search(u32::MAX, ROW_COUNT).hits.len(), ROW_COUNT);
    assert_eq!(search(1, 5000).hits.len(), 5000);
}

#[test]
fn ordinary_queries_read_no_original_vectors() {
    for vector in get_queries().iter().chain(&VECTORS[..60]) {
        let result = INDEX.search(&create_query(vector, 10), &AllRows);
        assert_eq!(result.statistics.exact_row_count, 0);
    }
}

#[test]
fn invalid_queries_are_refused() {
    let cases = [
        (create_query(&[1.0; 3], 10), "dimension 3"),
        (create_query(&[f32::NAN; DIMENSION], 10), "vector[0]"),
        (
            VectorQuery {
                nprobes: Some(0),
                ..create_query(&VECTORS[0], 10)
            },
            "nprobes",
        ),
    ];
    for (query, expected) in cases {
        let error = INDEX
            .try_search(&INDEX.segment, &INDEX.context, &query, &AllRows)
            .err()
            .unwrap();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
    assert!(ExactSearch::new(&[0.0; 2], Metric::Cosine, 1).is_err());
}

#[test]
fn exact_search_computes_each_metric() {
    let vectors = [
        vec![0.0, 2.0],
        vec![],
        vec![0.0, 0.0],
        vec![3e30, 0.0],
        vec![-1.0, 0.0],
    ];
    let cases = [
        (
            Metric::L2,
            vec![(2, 4.0), (0, 8.0), (4, 9.0), (3, f32::MAX)],
            vec![1],
        ),
        (
            Metric::Cosine,
            vec![(3, 0.0), (0, 1.0), (4, 2.0)],
            vec![1, 2],
        ),
        (
            Metric::Dot,
            vec![(3, -6e30), (0, 0.0), (2, 0.0), (4, 2.0)],
            vec![1],
        ),
    ];
    for (metric, expected, omitted_rows) in cases {
        let index = TestIndex::build(create_table(&vectors, 2), BuildOptions::new(metric));
        let hits = index.search_exactly(&[2.0, 0.0], 10, &AllRows);
        let actual: Vec<_> = hits
            .iter()
            .map(|hit| {
                (
                    get_row_number(hit.address),
                    (hit.value as f32).min(f32::MAX),
                )
            })
            .collect();
        assert_eq!(actual, expected);
        let column = index.table.batches[0].column(1);
        assert_eq!(find_omitted_rows(column, metric).unwrap(), omitted_rows);
        assert_eq!(find_omitted_rows(&column.slice(1, 1), metric).unwrap(), [0]);
    }
}
