//! Filters, limits, sharding and the validation of queries.

mod common;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use common::{
    BuildOptions, RowPredicate, TestIndex, create_query, create_table, generate_vectors,
    get_row_number,
};
use stagedex_core::{ErrorKind, Key, Metric, RowAddress, codec};
use stagedex_index::{AllRows, RowFilter};
use stagedex_vector::{ExactSearch, FileProbes, RowPositions, VectorQuery, find_omitted_rows};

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
    // With 30 queries, the standard error of the recall is half of its margin over 0.95.
    let queries: Vec<_> = VECTORS[ROW_COUNT..]
        .iter()
        .filter(|query| query[0] < 0.0)
        .cloned()
        .collect();
    for index in [&*INDEX, &build_index(Metric::Dot)] {
        for (threshold, selectivity) in [(0.0, 0.5), (3.0, 0.01), (5.0, 1e-4)] {
            let recall = index.measure_recall(
                &queries,
                &RowPredicate(selectivity, |row| VECTORS[row][0] > threshold),
            );
            assert!(
                recall >= 0.95,
                "recall is {recall} for threshold {threshold}"
            );
        }
    }
}

#[test]
fn selected_positions_find_the_hits_of_the_filter_in_fewer_rows() {
    let open_file = |file: &_| INDEX.open_file(file).unwrap();
    let files = Vec::from_iter(INDEX.opened.partition_files().iter().map(open_file));
    let all_positions = RowPositions::new(&INDEX.segment, &files);
    let predicates: [fn(usize) -> bool; 2] = [|row| row % 100 == 1, |row| VECTORS[row][0] > 3.0];
    for predicate in predicates {
        let filter = &RowPredicate(0.01, predicate);
        let rows = INDEX.table.create_row_space();
        let positions = all_positions.select_rows(rows.fragments().iter().map(|fragment| {
            let is_match = |&offset: &u32| filter.contains(RowAddress::new(fragment.id, offset));
            (
                fragment.id,
                (0..fragment.row_count).filter(is_match).collect(),
            )
        }));
        let (mut missing_count, mut row_counts) = (0, [0, 0]);
        for vector in get_queries() {
            let query = create_query(vector, 10);
            let mut search = INDEX.opened.start_search(&query, 0.01).unwrap();
            while let round @ [_, ..] = &search.plan_round()[..] {
                let files = round.iter().map(|probes| {
                    (
                        probes,
                        open_file(&INDEX.segment.files[probes.file_index as usize]),
                    )
                });
                let files = Vec::from_iter(files);
                let result =
                    (INDEX.opened).scan_files(&query, &files, filter, Some(&positions), &|| Ok(()));
                search.add_result(result.unwrap());
            }
            let (actual, expected) = (search.finish(), INDEX.search(&query, filter));
            missing_count += expected
                .hits
                .iter()
                .filter(|hit| !actual.hits.contains(hit))
                .count();
            row_counts[0] += actual.scanned_row_count;
            row_counts[1] += expected.scanned_row_count;
        }
        // Without the codes' estimates, a search can find a row that they exclude.
        assert!(missing_count <= 3, "{missing_count} hits differ");
        assert!(row_counts[0] < row_counts[1] / 4, "{row_counts:?}");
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
    let row_counts = [1, 10, u32::MAX].map(|nprobes| search(nprobes, 1).scanned_row_count);
    assert!(row_counts[0] < row_counts[1] && row_counts[1] < 5000);
    assert_eq!(row_counts[2], ROW_COUNT as u64);
    assert_eq!(search(1, 5000).hits.len(), 5000);
}

#[test]
fn max_distance_drops_farther_rows_and_keeps_recall() {
    let mut kept_count = 0;
    for vector in get_queries() {
        let query = create_query(vector, 20);
        let hits = INDEX.search(&query, &AllRows).hits;
        let bounded = INDEX
            .search(
                &VectorQuery {
                    max_distance: Some(hits[9].value),
                    ..query
                },
                &AllRows,
            )
            .hits;
        assert!(bounded.iter().all(|hit| hit.value <= hits[9].value));
        kept_count += bounded.len();
    }
    assert!(kept_count as f64 >= 0.95 * 10.0 * get_queries().len() as f64);
}

#[test]
fn ordinary_queries_need_no_exact_reranking() {
    for vector in get_queries() {
        assert_eq!(
            INDEX
                .search(&create_query(vector, 10), &AllRows)
                .find_rerank_limit(10),
            None
        );
    }
}

#[test]
fn search_sharded_by_file_finds_the_local_hits() {
    assert!(INDEX.opened.partition_files().len() > 1);
    let mut missing_count = 0;
    for vector in get_queries() {
        let query = create_query(vector, 10);
        let mut search = INDEX.opened.start_search(&query, 1.0).unwrap();
        while let round @ [_, ..] = &search.plan_round()[..] {
            for probes in round {
                let probes: FileProbes = codec::decode(&codec::encode(probes)).unwrap();
                let result = INDEX
                    .opened
                    .scan(&query, &[probes], &AllRows, &|file| INDEX.open_file(file));
                search.add_result(result.unwrap());
            }
        }
        let (sharded, local) = (search.finish().hits, INDEX.search(&query, &AllRows).hits);
        missing_count += local.iter().filter(|hit| !sharded.contains(hit)).count();
    }
    // A shard's looser bound can rerank a row that the local search skips.
    assert!(missing_count <= 3, "{missing_count} hits differ");
}

#[test]
fn cost_estimate_prefers_an_exact_scan_only_for_few_rows() {
    let query = create_query(&get_queries()[0], 10);
    let is_exact_cheaper = |selectivity: f64| {
        let exact = stagedex_vector::estimate_exact_nanoseconds(
            DIMENSION,
            (selectivity * ROW_COUNT as f64) as u64,
        );
        exact
            < INDEX
                .opened
                .estimate_search_nanoseconds(&query, selectivity)
    };
    assert_eq!([1.0, 0.001].map(is_exact_cheaper), [false, true]);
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
        let error = INDEX.opened.start_search(&query, 1.0).err().unwrap();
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
            vec![(3, -6e30), (0, 1.0), (2, 1.0), (4, 3.0)],
            vec![1],
        ),
    ];
    for (metric, expected, omitted_rows) in cases {
        let index = TestIndex::build(create_table(&vectors, 2), BuildOptions::new(metric));
        let hits = index.search_exactly(&[2.0, 0.0], 10, &AllRows);
        let actual: Vec<_> = hits
            .iter()
            .map(|hit| (get_row_number(hit.address), hit.value))
            .collect();
        assert_eq!(actual, expected);
        let column = index.table.batches[0].column(1);
        assert_eq!(find_omitted_rows(column, metric).unwrap(), omitted_rows);
        assert_eq!(find_omitted_rows(&column.slice(1, 1), metric).unwrap(), [0]);
    }
}
