//! A route, computed once for all shards, saves them work and changes none of their results.

mod common;

use common::filter::IndexedFilter;
use common::search::{TestContext, TestResult};
use common::{BuildOptions, RowPredicate, TestIndex, create_query, create_table, generate_vectors};
use stagedex_core::{Metric, codec};
use stagedex_index::{AllRows, RowFilter};
use stagedex_vector::{Route, SegmentMetadata, VectorQuery};

const ROW_COUNT: usize = 100_000;
const QUERY_COUNT: usize = 20;

/// Returns an index and its queries. Vectors of more than 256 values have a projection.
fn build_index(metric: Metric, dimension: usize) -> (TestIndex, Vec<Vec<f32>>) {
    let mut vectors = generate_vectors(ROW_COUNT + QUERY_COUNT, dimension, 1);
    let queries = vectors.split_off(ROW_COUNT);
    let options = BuildOptions {
        partition_count: Some(2000),
        ..BuildOptions::new(metric)
    };
    (
        TestIndex::build(create_table(&vectors, dimension), options),
        queries,
    )
}

/// Returns the route as a shard receives it.
fn compute_route(index: &TestIndex, query: &VectorQuery) -> Route {
    let route = stagedex_vector::compute_route(
        query,
        &index.segment,
        &SegmentMetadata::decode(&index.segment).unwrap(),
        false,
        &index.context,
    )
    .unwrap();
    codec::decode(&codec::encode(&route)).unwrap()
}

fn search_routed(
    index: &TestIndex,
    query: &VectorQuery,
    filter: &dyn RowFilter,
    route: Option<&Route>,
) -> TestResult {
    let result = index.search_with_route(&index.segment, &index.context, query, filter, route);
    result.unwrap()
}

#[test]
fn a_route_of_any_length_gives_the_hits_of_a_search_without_one() {
    for (metric, dimension) in [(Metric::L2, 32), (Metric::Cosine, 320)] {
        let (index, queries) = build_index(metric, dimension);
        let filters: [&dyn RowFilter; 3] = [
            &AllRows,
            &RowPredicate(0.001, |row| row % 1000 == 0),
            &IndexedFilter::new(&index, |row| row % 5 == 0),
        ];
        for (vector, filter) in queries.iter().zip(filters.into_iter().cycle()) {
            let query = create_query(vector, 10);
            let expected = index.search(&query, filter).hits;
            assert_eq!(expected.len(), 10);
            for nprobes in [None, Some(1), Some(20), Some(5000)] {
                let route = compute_route(
                    &index,
                    &VectorQuery {
                        nprobes,
                        ..query.clone()
                    },
                );
                let actual = search_routed(&index, &query, filter, Some(&route));
                assert_eq!(actual.hits, expected, "{metric:?} {nprobes:?}");
            }
        }
    }
}

/// Instruction sets round differently, so two nodes may order near centroids differently.
#[test]
fn a_route_in_another_order_neither_repeats_nor_omits_a_partition() {
    let (index, queries) = build_index(Metric::L2, 32);
    let create_probing_query = |vector: &[f32], nprobes| VectorQuery {
        nprobes: Some(nprobes),
        ..create_query(vector, 10)
    };
    for vector in &queries {
        let query = create_probing_query(vector, 5000);
        let expected = index.search(&query, &AllRows).hits;
        let perturbed = Vec::from_iter(vector.iter().map(|value| value + 0.1));
        for nprobes in 1..4 {
            let route = compute_route(&index, &create_probing_query(&perturbed, nprobes));
            let actual = search_routed(&index, &query, &AllRows, Some(&route));
            assert_eq!(actual.hits, expected);
        }
    }
}

#[test]
fn most_searches_with_a_route_compare_no_centroids_themselves() {
    let (index, queries) = build_index(Metric::Cosine, 320);
    let is_route_sufficient = |vector: &&Vec<f32>| {
        let query = create_query(vector, 10);
        let [routed_bytes, unrouted_bytes] =
            [Some(&compute_route(&index, &query)), None].map(|route| {
                let result = search_routed(&index, &query, &AllRows, route);
                result.statistics.scanned_bytes
            });
        routed_bytes < unrouted_bytes
    };
    assert!(queries.iter().filter(is_route_sufficient).count() >= QUERY_COUNT * 7 / 10);
}

#[test]
fn there_is_no_route_without_a_loaded_model_or_for_an_invalid_query() {
    let (index, queries) = build_index(Metric::L2, 32);
    let cold_context = TestContext::new(index.files.clone());
    let query = create_query(&queries[0], 10);
    assert!(
        stagedex_vector::compute_route(
            &query,
            &index.segment,
            &SegmentMetadata::decode(&index.segment).unwrap(),
            false,
            &cold_context
        )
        .is_none()
    );
    for vector in [&[1.0; 31][..], &[f32::NAN; 32]] {
        let query = create_query(vector, 10);
        assert!(
            stagedex_vector::compute_route(
                &query,
                &index.segment,
                &SegmentMetadata::decode(&index.segment).unwrap(),
                false,
                &index.context
            )
            .is_none()
        );
    }
}
