//! Recall and distances at the default settings, on ordinary and on degenerate data.

mod common;

use common::{
    BuildOptions, RowPredicate, TestIndex, create_query, create_table, draw_normal,
    generate_vectors, list_row_numbers,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::Metric;
use stagedex_index::AllRows;
use stagedex_vector::VectorQuery;

const METRICS: [Metric; 3] = [Metric::L2, Metric::Cosine, Metric::Dot];
const QUERY_COUNT: usize = 150;

/// Indexes all but the first rows, and uses those that are neither null nor zero as queries.
#[track_caller]
fn check_recall(mut vectors: Vec<Vec<f32>>, options: BuildOptions<'_>) -> TestIndex {
    let mut queries: Vec<_> = vectors.drain(..QUERY_COUNT).collect();
    queries.retain(|query| query.iter().any(|&value| value != 0.0));
    let index = TestIndex::build(create_table(&vectors, queries[0].len()), options);
    index.assert_recall(&queries);
    index
}

fn map_values(
    mut vectors: Vec<Vec<f32>>,
    mut map: impl FnMut(usize, usize, f32) -> f32,
) -> Vec<Vec<f32>> {
    for (row, vector) in vectors.iter_mut().enumerate() {
        for (column, value) in vector.iter_mut().enumerate() {
            *value = map(row, column, *value);
        }
    }
    vectors
}

#[test]
fn every_metric_scans_a_fraction_of_the_rows() {
    for metric in METRICS {
        let vectors = generate_vectors(90_000, 64, 1);
        let query = create_query(&vectors[0], 10);
        let index = check_recall(vectors, BuildOptions::new(metric));
        assert!(index.calibration().recall.unwrap() >= 0.96);
        assert!(index.calibration().scanned_fraction < 0.3);
        assert!(index.search(&query, &AllRows).statistics.scanned_row_count < 30_000);
    }
}

#[test]
fn any_dimension_is_supported() {
    for (dimension, row_count) in [
        (1, 20_000),
        (2, 20_000),
        (7, 9000),
        (33, 9000),
        (300, 5000),
        (4096, 700),
    ] {
        for metric in METRICS {
            check_recall(
                generate_vectors(row_count, dimension, 2),
                BuildOptions::new(metric),
            );
        }
    }
}

#[test]
fn data_without_structure_keeps_recall() {
    let mut random = SmallRng::seed_from_u64(3);
    let vectors = map_values(vec![vec![0.0; 48]; 20_000], |_, _, _| {
        draw_normal(&mut random)
    });
    for metric in METRICS {
        check_recall(vectors.clone(), BuildOptions::new(metric));
    }
}

#[test]
fn separated_clusters_keep_recall_outside_the_nearest_cluster() {
    let mut random = SmallRng::seed_from_u64(13);
    let mut draw_rows = |count| {
        map_values(vec![vec![0.0; 32]; count], |_, _, _| {
            draw_normal(&mut random)
        })
    };
    let (centers, unrelated_queries) = (draw_rows(50), draw_rows(100));
    for (row_count, spread) in [(5000, 0.3), (30_000, 0.1)] {
        let vectors = map_values(draw_rows(row_count), |row, column, noise| {
            centers[row % 50][column] + spread * noise
        });
        let own_queries: Vec<_> = vectors.iter().step_by(50).take(100).cloned().collect();
        for metric in METRICS {
            let index = TestIndex::build(create_table(&vectors, 32), BuildOptions::new(metric));
            index.assert_recall(&unrelated_queries);
            let recall =
                index.measure_recall(&own_queries, &RowPredicate(0.98, |row| row % 50 != 0));
            assert!(
                recall >= 0.95,
                "recall is {recall} under {metric:?} with spread {spread}"
            );
        }
    }
}

#[test]
fn dot_keeps_recall_with_varied_norms() {
    let mut random = SmallRng::seed_from_u64(4);
    let norms: Vec<_> = (0..30_000)
        .map(|_| draw_normal(&mut random).exp())
        .collect();
    let vectors = map_values(generate_vectors(30_000, 32, 4), |row, _, value| {
        value * norms[row]
    });
    check_recall(vectors, BuildOptions::new(Metric::Dot));
}

#[test]
fn offsets_scales_and_outliers_keep_recall() {
    let maps: [fn(usize, usize, f32) -> f32; 6] = [
        |_, _, value| value + 10_000.0,
        |_, _, value| (value * 10_000.0).clamp(-65_504.0, 65_504.0),
        |_, _, value| value * 1e-6,
        |_, column, value| if column == 3 { value * 100.0 } else { value },
        |row, _, value| {
            if row % 1000 == 999 {
                value * 1e5
            } else {
                value
            }
        },
        |row, column, value| value + if row % 3 == column { 1000.0 } else { 0.0 },
    ];
    for (index, map) in maps.into_iter().enumerate() {
        println!("map {index}");
        check_recall(
            map_values(generate_vectors(15_000, 32, 5), map),
            BuildOptions::new(Metric::L2),
        );
    }
}

#[test]
fn sorted_and_drifting_tables_keep_recall() {
    let mut vectors = generate_vectors(120_000, 32, 6);
    vectors[QUERY_COUNT..].sort_by(|a, b| a[0].total_cmp(&b[0]));
    let index = check_recall(vectors, BuildOptions::new(Metric::L2));
    assert!(index.calibration().scanned_fraction < 0.2);

    let get_time = |row: usize| if row < QUERY_COUNT { row * 400 } else { row } as f32;
    let drifting = map_values(generate_vectors(60_000, 32, 7), |row, _, value| {
        value + get_time(row) / 10_000.0
    });
    check_recall(drifting, BuildOptions::new(Metric::L2));
}

#[test]
fn sample_that_is_drawn_in_parts_covers_a_sorted_table() {
    // One task draws 48 MiB. Each sixth of the table is far from the others.
    let vectors = generate_vectors(3000, 4096, 9);
    let vectors = map_values(vectors, |row, _, value| value + (row / 500) as f32);
    let options = BuildOptions {
        parallelism: 1,
        ..BuildOptions::new(Metric::L2)
    };
    let index = TestIndex::build(create_table(&vectors, 4096), options);
    for vector in vectors.iter().step_by(250) {
        let query = VectorQuery {
            nprobes: Some(1),
            ..create_query(vector, 1)
        };
        let row_count = index.search(&query, &AllRows).statistics.scanned_row_count;
        assert!(row_count <= 500, "a partition has {row_count} rows");
    }
}

#[test]
fn duplicates_keep_recall() {
    let vectors = generate_vectors(20_000, 32, 8);
    let half_equal = map_values(vectors.clone(), |row, column, value| {
        if row % 2 == 0 {
            vectors[0][column]
        } else {
            value
        }
    });
    let five_distinct = map_values(vectors.clone(), |row, column, _| vectors[row % 5][column]);
    let near_duplicates = map_values(vectors.clone(), |row, column, value| {
        vectors[row % 20][column] + 1e-3 * value
    });
    for vectors in [half_equal, five_distinct, near_duplicates] {
        for (metric, partition_count) in [(Metric::L2, Some(64)), (Metric::Cosine, None)] {
            check_recall(
                vectors.clone(),
                BuildOptions {
                    partition_count,
                    ..BuildOptions::new(metric)
                },
            );
        }
    }
}

#[test]
fn nulls_and_zero_vectors_are_never_hits() {
    let mut vectors = generate_vectors(30_000, 16, 9);
    for (row, vector) in vectors.iter_mut().enumerate().skip(QUERY_COUNT) {
        match row % 10 {
            0..7 => vector.clear(),
            7 => vector.fill(0.0),
            _ => {}
        }
    }
    for (metric, expected_tenths) in [(Metric::L2, 3), (Metric::Cosine, 2)] {
        let index = check_recall(vectors.clone(), BuildOptions::new(metric));
        assert_eq!(
            index.row_count(),
            (30_000 - QUERY_COUNT as u64) / 10 * expected_tenths
        );
    }
}

#[test]
fn tiny_tables_and_tables_of_nulls_are_searchable() {
    let queries = generate_vectors(20, 8, 10);
    for (vector_count, null_count) in [(1, 0), (3, 0), (50, 0), (700, 0), (2, 100_000)] {
        let mut vectors = generate_vectors(vector_count, 8, 11);
        vectors.resize(vector_count + null_count, Vec::new());
        for metric in METRICS {
            TestIndex::build(create_table(&vectors, 8), BuildOptions::new(metric))
                .assert_recall(&queries);
        }
    }
    for null_count in [0, 10, 100_000] {
        let index = TestIndex::build(
            create_table(&vec![Vec::new(); null_count], 8),
            BuildOptions::new(Metric::L2),
        );
        assert_eq!(
            index.search(&create_query(&queries[0], 10), &AllRows).hits,
            []
        );
    }
}

#[test]
fn overflowing_distances_still_give_limit_hits() {
    let vectors = map_values(generate_vectors(9000, 16, 12), |row, _, value| {
        if row % 2 == 0 { value * 5e37 } else { value }
    });
    for metric in METRICS {
        let index = TestIndex::build(create_table(&vectors, 16), BuildOptions::new(metric));
        for query in &vectors[..4] {
            assert_eq!(
                index
                    .search(&create_query(query, 9000), &AllRows)
                    .hits
                    .len(),
                9000
            );
        }
    }
}

/// Returns an index whose even rows are copies of the returned vector.
fn build_index_with_copies(mut vectors: Vec<Vec<f32>>) -> (TestIndex, Vec<f32>) {
    let original = vectors[0].clone();
    vectors
        .iter_mut()
        .step_by(2)
        .for_each(|vector| vector.clone_from(&original));
    let index = TestIndex::build(create_table(&vectors, 32), BuildOptions::new(Metric::L2));
    (index, original)
}

#[test]
fn copies_of_one_vector_are_compared_once() {
    let (index, original) = build_index_with_copies(generate_vectors(40_000, 32, 14));
    let query: Vec<_> = original.iter().map(|value| value + 0.01).collect();
    let full_query = VectorQuery {
        nprobes: Some(u32::MAX),
        ..create_query(&query, 10)
    };
    // The other 20,000 rows are distinct.
    assert!(
        index
            .search(&full_query, &AllRows)
            .statistics
            .scanned_row_count
            < 22_000
    );
    let hits = index.search(&create_query(&query, 20_000), &AllRows).hits;
    assert!(list_row_numbers(&hits).all(|row| row % 2 == 0));
    let filter = RowPredicate(0.5, |row| row % 2 == 1 || row > 39_990);
    let expected = Vec::from_iter(list_row_numbers(&index.search_exactly(&query, 10, &filter)));
    for nprobes in [None, Some(u32::MAX)] {
        let query = VectorQuery {
            nprobes,
            ..create_query(&query, 10)
        };
        let hits = index.search(&query, &filter).hits;
        assert_eq!(Vec::from_iter(list_row_numbers(&hits)), expected);
    }
    assert_eq!(index.measure_recall(&[query], &filter), 1.0);
}

/// Returns 50 clusters with equal variance in every dimension.
fn generate_spherical_clusters(row_count: usize, dimension: usize, seed: u64) -> Vec<Vec<f32>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let centers = Vec::from_iter((0..50 * dimension).map(|_| draw_normal(&mut random)));
    let draw_row = |_| {
        let center = &centers[random.random_range(0..50) * dimension..][..dimension];
        center
            .iter()
            .map(|value| value + 0.7 * draw_normal(&mut random))
            .collect()
    };
    (0..row_count).map(draw_row).collect()
}

/// Queries near one vector have the same neighbors, so an estimate of recall needs several tables.
#[test]
fn filtered_queries_near_copies_of_one_vector_keep_recall() {
    for generate_rows in [
        generate_vectors,
        generate_spherical_clusters,
        generate_isotropic_vectors,
    ] {
        let measure_table = |seed| {
            let (index, original) = build_index_with_copies(generate_rows(40_000, 32, seed));
            let mut random = SmallRng::seed_from_u64(seed);
            let mut perturb_value = |value: &f32| value + 0.01 * draw_normal(&mut random);
            let queries = [(); 5].map(|()| original.iter().map(&mut perturb_value).collect());
            // The first filter keeps four copies, and the second keeps none.
            [39_990, usize::MAX].map(|last_excluded_row| {
                let filter = RowPredicate(0.5, |row| row % 2 == 1 || row > last_excluded_row);
                index.measure_recall(&queries, &filter)
            })
        };
        let recalls: Vec<_> = (14..34).map(measure_table).collect();
        for filter_index in 0..2 {
            let recall =
                recalls.iter().map(|it| it[filter_index]).sum::<f64>() / recalls.len() as f64;
            assert!(
                recall >= 0.95,
                "mean recall of filter {filter_index} is {recall}: {recalls:?}"
            );
        }
    }
}

fn generate_isotropic_vectors(row_count: usize, dimension: usize, seed: u64) -> Vec<Vec<f32>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let draw_row = |_| (0..dimension).map(|_| draw_normal(&mut random)).collect();
    (0..row_count).map(draw_row).collect()
}

#[test]
fn dot_finds_small_topics_outside_the_subspace_of_the_clusters() {
    for (dimension, topic_count, topic_size) in [(128, 300, 5), (384, 30, 10)] {
        let topic_row_count = QUERY_COUNT + topic_count * topic_size;
        let topics = generate_isotropic_vectors(topic_count, dimension, 1);
        let centers = generate_isotropic_vectors(200, 16, 2);
        let noise = generate_isotropic_vectors(topic_row_count + 20_000, dimension, 3);
        let vectors = map_values(noise, |row, column, noise| {
            if row < topic_row_count {
                0.4 * (topics[row % topic_count][column] + 0.4 * noise)
            } else if column < 16 {
                (centers[row % 200][column] + 0.5 * noise) * (dimension as f32 / 16.0).sqrt()
            } else {
                0.05 * noise
            }
        });
        check_recall(vectors, BuildOptions::new(Metric::Dot));
    }
}

#[test]
fn queries_of_a_wide_cluster_do_not_scan_all_wide_clusters() {
    // The minimum scan of 16,384 rows is half of the smaller table's wide clusters. The limit of the
    // larger table is 4 of those 50 clusters.
    check_wide_clusters(100_000, 17_000);
    check_wide_clusters(850_000, 22_000);
}

/// An expected failure (K23): the limit that format 2 met is below the minimum scan.
#[test]
#[should_panic(expected = "rows a query")]
fn known_issue_queries_of_a_wide_cluster_scan_at_most_three_wide_clusters() {
    check_wide_clusters(100_000, 2_000);
}

fn check_wide_clusters(row_count: usize, max_scanned_count: u64) {
    let centers = generate_isotropic_vectors(150, 64, 1);
    let noise = generate_isotropic_vectors(row_count, 64, 2);
    let vectors = map_values(noise, |row, column, noise| {
        centers[row % 150][column] + noise * if row % 3 == 0 { 0.8 } else { 0.3 }
    });
    for metric in METRICS {
        let index = check_recall(vectors.clone(), BuildOptions::new(metric));
        let count_scanned_rows = |vector: &Vec<f32>| {
            index
                .search(&create_query(vector, 10), &AllRows)
                .statistics
                .scanned_row_count
        };
        let row_count: u64 = vectors[..QUERY_COUNT].iter().map(count_scanned_rows).sum();
        let mean_count = row_count / QUERY_COUNT as u64;
        assert!(
            mean_count < max_scanned_count,
            "{metric:?} scanned {mean_count} rows a query"
        );
    }
}

/// With the smaller offset, the estimates of most queries reject all rows of their family.
#[test]
fn small_families_with_a_dense_offset_keep_recall() {
    for (metric, dimension, offset_norm) in [
        (Metric::L2, 768, 1.4),
        (Metric::Cosine, 384, 1.8),
        (Metric::Dot, 384, 1.8),
    ] {
        let offsets = generate_isotropic_vectors(10_000, dimension, 1);
        let features = generate_isotropic_vectors(60_000, dimension, 2);
        let vectors = map_values(features, |row, column, feature| {
            offsets[row % 10_000][column] * offset_norm / (dimension as f32).sqrt()
                + f32::from(column < 128) * feature / (column as f32 + 1.0).sqrt()
        });
        check_recall(vectors, BuildOptions::new(metric));
    }
}

/// Returns rows of 768 dimensions, of which the first `family_row_count` are in families of six.
fn generate_family_vectors(row_count: usize, family_row_count: usize) -> Vec<Vec<f32>> {
    let offsets = generate_isotropic_vectors(row_count, 768, 1);
    let features = generate_isotropic_vectors(row_count, 768, 2);
    map_values(features, |row, column, feature| {
        let family = if row < family_row_count {
            row % (family_row_count / 6)
        } else {
            row
        };
        offsets[family][column] * 1.8 / 768f32.sqrt()
            + f32::from(column < 128) * feature / (column as f32 + 1.0).sqrt()
    })
}

#[test]
fn minority_families_keep_recall() {
    let vectors = generate_family_vectors(40_000, 2400);
    for metric in [Metric::Dot, Metric::L2] {
        check_recall(vectors.clone(), BuildOptions::new(metric));
    }
}

#[test]
fn families_of_long_rows_do_not_make_a_query_refine_all_short_rows() {
    let (dimension, short_row_count) = (384, 10_000);
    let offsets = generate_isotropic_vectors(8_000, dimension, 1);
    let features = generate_isotropic_vectors(short_row_count + 64_000, dimension, 2);
    let vectors = map_values(features, |row, column, feature| {
        if row < short_row_count {
            return 0.2 * feature / (column as f32 + 1.0).powf(0.6);
        }
        offsets[row % 8_000][column] * 1.8 / (dimension as f32).sqrt()
            + f32::from(column < 128) * feature / (column as f32 + 1.0).sqrt()
    });
    let query = create_query(&vectors[0], 10);
    let index = check_recall(vectors, BuildOptions::new(Metric::L2));
    let row_count = index.search(&query, &AllRows).statistics.refined_row_count;
    assert!(row_count < 3_000, "the search refined {row_count} rows");
}
