//! Indexed vector search against exact search, after appends that the model does not describe.

use std::collections::BTreeSet;

use std::sync::Mutex;

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{ErrorKind, Metric};

use crate::common::*;
use crate::vector_fixture::*;

const MIN_RECALL: f64 = 0.95;
const METRICS: [Metric; 3] = [Metric::L2, Metric::Cosine, Metric::Dot];
/// Only the last gets a projection.
const DIMENSIONS: [usize; 4] = [2, 16, 64, 384];
const BASE_ROW_COUNT: usize = 6000;
const QUERY_COUNT: usize = 300;
/// If this many queries have `CLEAR_RECALL`, the others do not run.
const FIRST_QUERY_COUNT: usize = 25;
const CLEAR_RECALL: f64 = 0.98;

/// How appended rows differ from those that the model was trained for.
#[derive(Clone, Copy, Debug)]
enum Append {
    /// Other clusters in another subspace, multiplied by `scale`.
    Drifted { scale: f32 },
    /// One cluster with a relative radius of `spread`, at `scale` times the usual norm.
    Dense { scale: f32, spread: f32 },
    /// The usual rows, multiplied by `scale`.
    Scaled { scale: f32 },
    /// Groups of `group_size` rows with relative differences of `spread`.
    Duplicated { group_size: usize, spread: f32 },
    /// The usual rows. In one of 50, `value` replaces one element or all of them.
    Extreme { value: f32 },
}

impl Append {
    /// Returns `row_count` rows, and `QUERY_COUNT` further ones.
    fn draw_rows(self, random: &mut StdRng, base: &Clusters, row_count: usize) -> Vec<Vector> {
        let dimension = base.basis[0].len();
        let other = Clusters::new(random, dimension);
        let centers = base.draw_rows(random, row_count);
        let draw_row = |index: usize| match self {
            Self::Drifted { scale } => scale_vector(&other.draw_row(random), scale),
            Self::Dense { scale, spread } => {
                let row = add_scaled(&centers[0], spread, &base.draw_row(random));
                scale_vector(&row, scale)
            }
            Self::Scaled { scale } => scale_vector(&base.draw_row(random), scale),
            Self::Duplicated { group_size, spread } => {
                let center = &centers[index % row_count.div_ceil(group_size)];
                add_scaled(center, spread, &base.draw_row(random))
            }
            Self::Extreme { value } => {
                let mut row = base.draw_row(random);
                match index % 100 {
                    0 => row[random.random_range(0..dimension)] = value,
                    50 => row.fill(value),
                    _ => {}
                }
                row
            }
        };
        (0..row_count + QUERY_COUNT).map(draw_row).collect()
    }
}

/// Returns the mean recall of `request` with each of `queries`.
fn measure_recall(node: &TestNode, queries: &[Vector], mut request: Value) -> f64 {
    let (mut found_count, mut expected_count) = (0, 0);
    for query in queries {
        (request["vector"], request["exhaustive"]) = (json!(query), false.into());
        let actual = find_hits(node, &request);
        request["exhaustive"] = true.into();
        let expected = find_hits(node, &request);
        assert_eq!(actual.len(), expected.len());
        let is_found = |hit: &&(i64, f64)| actual.iter().any(|it| it.0 == hit.0);
        found_count += expected.iter().filter(is_found).count();
        expected_count += expected.len();
    }
    found_count as f64 / expected_count as f64
}

/// Returns a description of each kind of query that misses the target. `seed` also selects the
/// number of shards and of appended rows.
fn find_failures(append: Append, metric: Metric, dimension: usize, seed: u64) -> Vec<String> {
    let random = &mut StdRng::seed_from_u64(seed);
    let shard_count = *[1, 4].choose(random).unwrap();
    let row_count = *[400, 3000, 6000].choose(random).unwrap();
    let (base, mut table) = (Clusters::new(random, dimension), create_table(dimension));
    for _ in 0..4 {
        append_vectors(&mut table, &base.draw_rows(random, BASE_ROW_COUNT / 4));
    }
    build_index(&mut table, metric, shard_count);
    let mut rows = append.draw_rows(random, &base, row_count);
    // Unless the rows are long and of one norm, all queries near one vector have the same hits.
    if metric == Metric::Dot && matches!(append, Append::Dense { .. } | Append::Duplicated { .. }) {
        for row in &mut rows {
            let norm = row.iter().map(|value| value * value).sum::<f32>().sqrt();
            *row = scale_vector(row, 100.0 / norm);
        }
    }
    let similar_queries = rows.split_off(row_count);
    for (rows, shard_index) in rows.chunks(row_count / shard_count).zip(0..) {
        append_vectors(&mut table, rows);
        table.index_last_fragment(shard_index);
    }
    let stored_queries = Vec::from_iter(rows.choose_multiple(random, QUERY_COUNT).cloned());
    let usual_queries = base.draw_rows(random, QUERY_COUNT);
    let mut failures = Vec::new();
    for stage in ["append", "rebuild"] {
        if stage == "rebuild" {
            build_index(&mut table, metric, shard_count);
        }
        let node = create_node(&table);
        for (kind, queries, request) in [
            ("similar", &similar_queries, json!({})),
            (
                "filtered",
                &similar_queries,
                json!({"filter": "category < 3"}),
            ),
            ("stored", &stored_queries, json!({})),
            ("usual", &usual_queries, json!({})),
        ] {
            let mut recall = measure_recall(&node, &queries[..FIRST_QUERY_COUNT], request.clone());
            if recall < CLEAR_RECALL {
                recall = measure_recall(&node, queries, request);
            }
            if recall < MIN_RECALL {
                failures.push(format!(
                    "{recall:.3}: {append:?}, {metric:?}, dimension {dimension}, {row_count} rows, \
                     {shard_count} shards, seed {seed}, {kind} queries after the {stage}"
                ));
            }
        }
    }
    failures
}

#[track_caller]
fn check_appends(appends: &[Append]) {
    let failures = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for (metric, first_seed) in METRICS.into_iter().zip((0..).step_by(100)) {
            let failures = &failures;
            scope.spawn(move || {
                let cases = appends.iter().flat_map(|&it| DIMENSIONS.map(|d| (it, d)));
                for ((append, dimension), seed) in cases.zip(first_seed..) {
                    let found = find_failures(append, metric, dimension, seed);
                    failures.lock().unwrap().extend(found);
                }
            });
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "recall is too low: {failures:#?}");
}

#[test]
fn drifted_appends_keep_recall() {
    check_appends(&[1.0, 30.0].map(|scale| Append::Drifted { scale }));
}

#[test]
fn dense_appends_keep_recall() {
    let cases = [(1.0, 0.1), (1.0, 0.003), (50.0, 0.001)];
    check_appends(&cases.map(|(scale, spread)| Append::Dense { scale, spread }));
}

#[test]
fn scaled_appends_keep_recall() {
    check_appends(&[1e-42, 1e-3, 1e25].map(|scale| Append::Scaled { scale }));
}

#[test]
fn duplicated_appends_keep_recall() {
    let cases = [(20, 1e-4), (200, 1e-6), (15, 0.0)];
    check_appends(&cases.map(|(group_size, spread)| Append::Duplicated { group_size, spread }));
}

#[test]
fn extreme_appends_keep_recall() {
    check_appends(&[1e12, -1e23, 3e38].map(|value| Append::Extreme { value }));
}

/// Each query is the mean of two rows, and each partition has rows of several clusters.
#[test]
fn queries_between_clusters_keep_recall() {
    let random = &mut StdRng::seed_from_u64(1);
    let centers = draw_vectors(random, 1000, 384);
    let add_center = |noise: &Vector| add_scaled(centers.choose(random).unwrap(), 0.7, noise);
    let noise = draw_vectors(&mut StdRng::seed_from_u64(2), 60_400, 384);
    let mut rows: Vec<_> = noise.iter().map(add_center).collect();
    let pairs = rows.split_off(60_000);
    let compute_mean = |pair: &[Vector]| scale_vector(&add_scaled(&pair[0], 1.0, &pair[1]), 0.5);
    let queries: Vec<_> = pairs.chunks(2).map(compute_mean).collect();
    let mut table = create_table(384);
    append_vectors(&mut table, &rows);
    let recalls = METRICS.map(|metric| {
        build_index(&mut table, metric, 1);
        measure_recall(&create_node(&table), &queries, json!({}))
    });
    assert!(recalls.iter().all(|&it| it >= MIN_RECALL), "{recalls:?}");
}

#[test]
fn shard_with_all_hits_in_many_fragments_keeps_recall() {
    let random = &mut StdRng::seed_from_u64(1);
    let topics = draw_vectors(random, 16, 16);
    let mut draw_rows = |topic: &Vector, count| -> Vec<_> {
        let noise = draw_vectors(random, count, 16);
        noise.iter().map(|it| add_scaled(it, 2.0, topic)).collect()
    };
    let mut table = create_table(16);
    for topic in topics.iter().cycle().take(256) {
        append_vectors(&mut table, &draw_rows(topic, 2500));
    }
    let queries: Vec<_> = topics.iter().flat_map(|it| draw_rows(it, 5)).collect();
    build_index(&mut table, Metric::L2, topics.len());
    let mut node = create_node(&table);
    let recall = measure_recall(&node, &queries, json!({"limit": 100}));
    assert!(recall >= MIN_RECALL, "recall is {recall}");

    // Only the shard with the hits searches again, however the shards are grouped into tasks.
    let mut search_count = 0;
    for query in &queries {
        let request = json!({"vector": query, "profile": true});
        let steps = node.run_query(&request).profile.unwrap().steps;
        search_count += steps.iter().filter(|it| it.name == "vector_index").count();
        let expected = find_hits(&node, &request);
        assert_eq!(
            BTreeSet::from_iter(expected.iter().map(|it| it.0)).len(),
            10
        );
        for group_length in [5, topics.len(), 1] {
            node.group_length = group_length;
            assert_eq!(find_hits(&node, &request), expected);
        }
    }
    let mean_count = search_count as f64 / queries.len() as f64;
    assert!(
        (16.5..22.0).contains(&mean_count),
        "{mean_count} searches of 16 shards"
    );
}

#[test]
fn row_that_equals_the_query_precedes_its_near_duplicates_in_other_shards() {
    for (metric, dimension) in [(Metric::L2, 64), (Metric::Cosine, 384)] {
        let random = &mut StdRng::seed_from_u64(1);
        let (base, mut table) = (Clusters::new(random, dimension), create_table(dimension));
        let originals = base.draw_rows(random, BASE_ROW_COUNT);
        let perturb_row = |row: &Vector| add_scaled(row, 1e-5, &base.draw_row(random));
        let variants: Vec<_> = originals[..50].iter().map(perturb_row).collect();
        append_vectors(&mut table, &originals);
        append_vectors(&mut table, &variants);
        for shard_count in [1, 2] {
            build_index(&mut table, metric, shard_count);
            let node = create_node(&table);
            for (variant, id) in variants.iter().zip(BASE_ROW_COUNT as i64..) {
                let hits = find_hits(&node, &json!({"vector": variant, "limit": 1}));
                assert_eq!(hits, [(id, 0.0)], "{metric:?}, {shard_count} shards");
            }
        }
    }
}

#[test]
fn copy_in_an_appended_segment_does_not_displace_its_original() {
    let random = &mut StdRng::seed_from_u64(1);
    let (mut table, rows) = (create_table(16), draw_vectors(random, 20_000, 16));
    append_vectors(&mut table, &rows);
    build_index(&mut table, Metric::Dot, 1);
    append_vectors(&mut table, &rows[..5000]);
    table.index_last_fragment(0);
    let node = create_node(&table);
    for query in draw_vectors(random, 500, 16) {
        let hits = find_hits(&node, &json!({"vector": query, "limit": 300}));
        let has_original = |id| hits.iter().any(|hit| hit.0 == id % 20_000);
        assert!(hits.iter().all(|hit| has_original(hit.0)));
    }
}

#[test]
fn only_row_far_from_the_model_has_its_distance() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut table = create_table(64);
    let base = Clusters::new(random, 64);
    append_vectors(&mut table, &base.draw_rows(random, BASE_ROW_COUNT));
    build_index(&mut table, Metric::L2, 1);
    let mut row = scale_vector(&draw_vectors(random, 1, 64)[0], 1e5);
    row[0] = 0.0;
    append_vectors(&mut table, &[row.clone()]);
    table.index_last_fragment(0);
    row[0] = 3.0;
    // With other rows, the errors of their distances would cause a read of this one too.
    let request = json!({"vector": row, "filter": format!("id >= {BASE_ROW_COUNT}")});
    let hits = find_hits(&create_node(&table), &request);
    assert_eq!(hits, [(BASE_ROW_COUNT as i64, 9.0)]);
}

#[test]
fn more_undecided_rows_than_a_search_holds_are_all_ranked() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut table = create_table(16);
    append_vectors(&mut table, &draw_vectors(random, BASE_ROW_COUNT, 16));
    build_index(&mut table, Metric::L2, 1);
    let center = scale_vector(&draw_vectors(random, 1, 16)[0], 1e3);
    let noise = draw_vectors(random, 600_050, 16);
    let mut rows: Vec<_> = noise
        .iter()
        .map(|it| add_scaled(&center, 1.0, it))
        .collect();
    let queries = rows.split_off(600_000);
    append_vectors(&mut table, &rows);
    table.index_last_fragment(0);
    // The lower bounds of the codes lose about 1.6% of the neighbors among equally near rows.
    let recall = measure_recall(&create_node(&table), &queries, json!({}));
    assert!(recall >= 0.97, "recall is {recall}");
}

#[test]
fn projected_cosine_index_has_a_subnormal_vector() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut rows = Clusters::new(random, 384).draw_rows(random, BASE_ROW_COUNT);
    let mut query = vec![0.0; 384];
    query[0] = 1.0;
    rows[7] = scale_vector(&query, f32::from_bits(2));
    let mut table = create_table(384);
    append_vectors(&mut table, &rows);
    build_index(&mut table, Metric::Cosine, 1);
    assert!(!table.manifest.fragments[0].derived_files.is_empty());
    let request = json!({"vector": query, "limit": BASE_ROW_COUNT});
    assert_eq!(find_hits(&create_node(&table), &request)[0].0, 7);
}

/// The cluster spans several groups of the model in only some tables.
#[test]
fn tight_cluster_is_assigned_to_its_own_centroids() {
    for seed in 0..4 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (base, mut table) = (Clusters::new(random, 16), create_table(16));
        let mut rows = Append::Scaled { scale: 1e-3 }.draw_rows(random, &base, BASE_ROW_COUNT);
        let queries = rows.split_off(BASE_ROW_COUNT);
        append_vectors(&mut table, &base.draw_rows(random, BASE_ROW_COUNT));
        append_vectors(&mut table, &rows);
        build_index(&mut table, Metric::L2, 1);
        let recall = measure_recall(&create_node(&table), &queries, json!({}));
        assert!(recall >= MIN_RECALL, "recall is {recall} for seed {seed}");
    }
}

/// Indexes `rows` except the last `QUERY_COUNT`, and returns the recall of those.
fn measure_held_out_recall(rows: &[Vector], metric: Metric) -> f64 {
    let (rows, queries) = rows.split_at(rows.len() - QUERY_COUNT);
    let mut table = create_table(rows[0].len());
    append_vectors(&mut table, rows);
    build_index(&mut table, metric, 1);
    measure_recall(&create_node(&table), queries, json!({}))
}

/// What a projection drops of two rows is aligned if they share a rare word or category.
#[test]
fn sparse_rows_keep_recall() {
    let random = &mut StdRng::seed_from_u64(1);
    let draw_document = |_| {
        let mut row = vec![0.0; 768];
        for _ in 0..20 {
            // The frequency of a word is inversely proportional to its rank.
            let rank = 768f32.powf(random.random());
            row[rank as usize] += (1.0 + rank.ln()) * random.random_range(0.9..1.1);
        }
        row
    };
    let documents: Vec<_> = (0..10_000).map(draw_document).collect();
    let draw_product = |_| {
        let features = (1..=128).map(|axis| draw_normal(random) / (axis as f32).sqrt());
        let mut row: Vector = features.collect();
        row.resize(1024, 0.0);
        row[random.random_range(128..1024)] = 1.5;
        row
    };
    let products: Vec<_> = (0..10_000).map(draw_product).collect();
    let recalls =
        [&documents, &products].map(|rows| METRICS.map(|it| measure_held_out_recall(rows, it)));
    let is_reached = recalls.as_flattened().iter().all(|&it| it >= MIN_RECALL);
    assert!(is_reached, "{recalls:?}");
}

/// The appended rows fill the first hits of a query, but the nearest rows are at the edges of many clusters.
#[test]
fn queries_near_small_remote_topics_keep_recall() {
    let mut failures = Vec::new();
    for (dimension, topic_count, scale) in [(384, 30, 1.0), (384, 30, 0.85), (768, 100, 1.0)] {
        let random = &mut StdRng::seed_from_u64(1);
        let (base, mut table) = (Clusters::new(random, dimension), create_table(dimension));
        append_vectors(&mut table, &base.draw_rows(random, 20_000));
        build_index(&mut table, Metric::L2, 1);
        let topics = draw_vectors(random, topic_count, dimension);
        let noise = draw_vectors(random, 300 + QUERY_COUNT, dimension);
        let mut rows: Vec<_> = (noise.iter().zip(topics.iter().cycle()))
            .map(|(noise, topic)| scale_vector(&add_scaled(noise, 0.4, topic), 0.8 * scale))
            .collect();
        let queries = rows.split_off(300);
        append_vectors(&mut table, &rows);
        table.index_last_fragment(0);
        for stage in ["append", "rebuild"] {
            if stage == "rebuild" {
                build_index(&mut table, Metric::L2, 1);
            }
            let recall = measure_recall(&create_node(&table), &queries, json!({}));
            if recall < MIN_RECALL {
                failures.push((recall, dimension, scale, stage));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
}

/// Returns an index of rows whose elements are mostly zero, multiplied by `scale`, and some queries.
fn create_sparse_dot_index(scale: f32) -> (TestNode, Vec<Vector>) {
    let mut rows = draw_vectors(&mut StdRng::seed_from_u64(1), 1050, 32);
    for value in rows.iter_mut().flatten() {
        *value *= scale * f32::from(*value > 1.0);
    }
    let (queries, mut table) = (rows.split_off(1000), create_table(32));
    append_vectors(&mut table, &rows);
    build_index(&mut table, Metric::Dot, 1);
    (create_node(&table), queries)
}

#[test]
fn small_inner_product_has_its_distance_beside_large_ones() {
    let (node, queries) = create_sparse_dot_index(1e3);
    for query in queries {
        let mut request = json!({"vector": query, "filter": "id < 20", "limit": 20});
        let hits = find_hits(&node, &request);
        request["exhaustive"] = true.into();
        for (id, expected) in find_hits(&node, &request) {
            let actual = hits.iter().find(|hit| hit.0 == id).unwrap().1;
            let is_near = (actual - expected).abs() <= 0.1 * expected.abs();
            assert!(is_near, "the distance is {actual}, expected {expected}");
        }
    }
}

#[test]
fn tiny_inner_products_that_tie_are_in_key_order() {
    let (node, queries) = create_sparse_dot_index(1e-28);
    for query in queries {
        let mut request = json!({"vector": query, "filter": "id < 8"});
        let hits = find_hits(&node, &request);
        request["exhaustive"] = true.into();
        assert_eq!(hits, find_hits(&node, &request));
    }
}

#[test]
fn loaded_node_ranks_duplicates_without_the_store() {
    for (dimension, group_size, spread) in [(64, 2, 0.0), (64, 100, 0.0), (384, 10, 1e-4)] {
        let random = &mut StdRng::seed_from_u64(1);
        let (base, mut table) = (Clusters::new(random, dimension), create_table(dimension));
        let rows =
            Append::Duplicated { group_size, spread }.draw_rows(random, &base, BASE_ROW_COUNT);
        rows.chunks(rows.len() / 2)
            .for_each(|rows| append_vectors(&mut table, rows));
        for (metric, shard_count) in METRICS.into_iter().zip([1, 2, 1]) {
            build_index(&mut table, metric, shard_count);
            let node = TestNode::create_warm(&table);
            for row in &rows[..50] {
                assert_eq!(find_hits(&node, &json!({"vector": row})).len(), 10);
            }
        }
    }
}

#[test]
fn node_loads_the_vectors_of_a_dot_index_only_if_they_are_long() {
    for (norm, expected) in [(1.0, Some(ErrorKind::NotCached)), (20.0, None)] {
        let rows = draw_vectors(&mut StdRng::seed_from_u64(1), 5000, 64);
        let rows = Vec::from_iter(rows.iter().map(|row| scale_vector(row, norm / 8.0)));
        let mut table = create_table(64);
        append_vectors(&mut table, &rows);
        build_index(&mut table, Metric::Dot, 1);
        let request = json!({"vector": rows[0], "exhaustive": true});
        let result = TestNode::create_warm(&table).try_query(&request);
        assert_eq!(result.err().map(|it| it.kind), expected, "norm {norm}");
    }
}

#[test]
fn dot_index_answers_filtered_queries_without_the_store() {
    let rows = draw_vectors(&mut StdRng::seed_from_u64(1), 5040, 64);
    let mut rows = Vec::from_iter(rows.iter().map(|row| scale_vector(row, 2.5)));
    let (queries, mut table) = (rows.split_off(5000), create_table(64));
    append_vectors(&mut table, &rows);
    build_index(&mut table, Metric::Dot, 1);
    let count_uncached_queries = |table: &TestTable| {
        let node = TestNode::create_warm(table);
        let errors = queries.iter().filter_map(|query| {
            let request = json!({"vector": query, "filter": "id < 20", "limit": 20});
            node.try_query(&request).err()
        });
        errors.filter(|it| it.kind == ErrorKind::NotCached).count()
    };
    assert_eq!(count_uncached_queries(&table), 0);
}

#[test]
fn node_loads_no_vectors_that_the_codes_rank() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut table = create_table(64);
    append_vectors(
        &mut table,
        &Clusters::new(random, 64).draw_rows(random, BASE_ROW_COUNT),
    );
    build_index(&mut table, Metric::L2, 1);
    let node = TestNode::create_warm(&table);
    let request = json!({"vector": vec![1.0; 64], "exhaustive": true});
    assert_eq!(
        node.try_query(&request).unwrap_err().kind,
        ErrorKind::NotCached
    );
}
