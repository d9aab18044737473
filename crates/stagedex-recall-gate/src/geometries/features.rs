//! Imitations of recommender factors, image descriptors, sensor data and unscaled table columns.

use std::f32::consts::TAU;

use ndarray::{Axis, array};

use super::distributions::{
    create_decaying_clusters, create_low_rank_clusters, draw_log_normal, draw_zipf_index,
    map_elements,
};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler};
use crate::selection::select_half_space;

pub fn list_cases() -> Vec<Case> {
    let cases = [
        Case::new("features_item_factors_65", generate_item_factors)
            .with_shards(4)
            .with_filters(),
        Case::new("features_topic_weights_101", |it| {
            generate_topic_weights(it, 30_000)
        }),
        Case::new("features_descriptors_128", generate_descriptors).with_filters(),
        Case::new("features_sensor_windows_97", generate_sensor_windows).with_shards(4),
        Case::new("features_point_cloud_3", generate_point_cloud).with_filters(),
        Case::new("features_unscaled_columns_23", generate_unscaled_columns)
            .with_shards(2)
            .with_filters(),
        Case::new("features_amounts_1", generate_amounts),
    ]
    .map(|case| case.expand_metrics(ALL_METRICS))
    .concat();
    // The minimum scan of a small table hides that diffuse queries converge slowly.
    let large = Case::new("features_topic_weights_101_large", |it| {
        generate_topic_weights(it, 2_000_000)
    });
    let proportions = Case::new("features_proportions_100_large", |it| {
        generate_proportions(it, 3_000_000, 1)
    });
    // The `diffuse` and the `rescaled` queries share most neighbors, so each filter is a different test.
    let categories = Case::new("features_proportions_100_categories", |it| {
        generate_proportions(it, 1_000_000, 10)
    });
    let regions = Case::new("features_descriptors_128_regions", |it| {
        (0..20).fold(generate_descriptors(it), |dataset, _| {
            let is_match = select_half_space(&dataset.rows, 0.15, it);
            dataset.with_custom_filter(|row| is_match[row])
        })
    });
    let large = [large, proportions, categories, regions]
        .map(|case| case.expand_metrics(&[stagedex_core::Metric::L2]));
    [cases, large.concat()].concat()
}

/// Rows of about a Dirichlet distribution with a concentration of 0.05. That of `diffuse` queries is 1.
/// Each filter keeps another 1% of the rows.
fn generate_proportions(sampler: &Sampler, row_count: usize, filter_count: usize) -> Dataset {
    let draw_proportions = |count, exponent| {
        let mut rows = Matrix::zeros((count, 100));
        for mut row in rows.rows_mut() {
            row.mapv_inplace(|_| {
                -(1.0 - sampler.draw_fraction()).ln() * sampler.draw_fraction().powi(exponent)
            });
            row /= row.sum();
        }
        rows
    };
    let dataset = Dataset::draw(sampler, row_count, &|count| draw_proportions(count, 20))
        .with_queries("diffuse", draw_proportions(sampler.query_count, 0));
    (1..=filter_count).fold(dataset, |it, category| {
        it.with_custom_filter(|row| row % 100 == category)
    })
}

/// Matrix factorization: an item's norm and its bias, in column 64, grow with its popularity. Appended
/// items still have their random initial values. A user has 1 in column 64. The filter keeps the less
/// popular half of the items.
fn generate_item_factors(sampler: &Sampler) -> Dataset {
    let draw_factors = create_decaying_clusters(sampler, 65);
    let query_count = sampler.query_count;
    let create_users = |mut factors: Matrix| {
        factors.column_mut(64).fill(1.0);
        factors
    };
    let preferences =
        draw_factors(query_count) + draw_factors(query_count) - draw_factors(query_count);
    let dataset = Dataset::draw(sampler, 30_000, &|count| {
        let popularity = draw_log_normal(sampler, count, 1, 0.7);
        let mut rows = draw_factors(count) * &popularity * 0.2;
        rows.column_mut(64).assign(&popularity.column(0).ln());
        rows
    })
    .with_append(&(sampler.draw_normal(sampler.scale_count(1500), 65) * 0.01))
    .with_queries("users", create_users(preferences * 0.3))
    .with_queries(
        "new_users",
        create_users(sampler.draw_normal(query_count, 65) * 0.1),
    );
    let biases = dataset.rows.column(64).to_vec();
    dataset.with_custom_filter(|row| biases[row] < 0.0)
}

/// As with LDA, a row sums to 1, and a few topics with Zipf frequencies have nearly all of its weight.
/// A `rare_pair` query has two uniformly chosen topics, and a `diffuse` one has 40.
fn generate_topic_weights(sampler: &Sampler, row_count: usize) -> Dataset {
    let draw_weights = |count, topic_count, draw_topic: &dyn Fn() -> usize| {
        let mut rows = Matrix::from_elem((count, 101), 1e-3);
        for mut row in rows.rows_mut() {
            for _ in 0..topic_count {
                row[draw_topic()] -= (1.0 - sampler.draw_fraction()).ln();
            }
            row /= row.sum();
        }
        rows
    };
    let draw_queries = |it| draw_weights(sampler.query_count, it, &|| sampler.draw_index(101));
    Dataset::draw(sampler, row_count, &|count| {
        draw_weights(count, 5, &|| draw_zipf_index(sampler, 101))
    })
    .with_queries("rare_pair", draw_queries(2))
    .with_queries("diffuse", draw_queries(40))
}

/// As with SIFT, the elements are integers from 0 to 255, and many are 0. A `distorted` query is a noisy
/// copy of a row. A `rescaled` query was divided by 255, which the rows were not.
fn generate_descriptors(sampler: &Sampler) -> Dataset {
    let draw_gradients = create_low_rank_clusters(sampler, 128, 60, 1.0);
    let quantize_rows = |rows: Matrix| rows.mapv_into(|it| it.round().clamp(0.0, 255.0));
    let draw_rows = |count| {
        let gradients = sampler.draw_normal(count, 128) * 0.5 + draw_gradients(count);
        quantize_rows(gradients.mapv_into(|it| 20.0 * (0.8 * it).exp() - 10.0))
    };
    let dataset = Dataset::draw(sampler, 30_000, &draw_rows);
    let copies = sampler.choose_rows(&dataset.rows, sampler.query_count);
    let noise = sampler.draw_normal(sampler.query_count, 128) * 25.0;
    dataset
        .with_queries("distorted", quantize_rows(copies + noise))
        .with_queries("rescaled", draw_rows(sampler.query_count) / 255.0)
}

/// Overlapping windows, in time order, of a signal with a drifting level and two periods. The last 5%
/// are appended, and the queries come from later times. A `spike` query has a pulse of five samples, and
/// a `centered` one has a mean of 0.
fn generate_sensor_windows(sampler: &Sampler) -> Dataset {
    let [built_count, row_count, window_count] =
        [28_500, 30_000, 40_000].map(|it| sampler.scale_count(it));
    let (mut level, mut amplitude, mut signal) = (0.0, 0.0, Vec::new());
    for (time, noise) in sampler
        .draw_normal(window_count + 97, 3)
        .outer_iter()
        .enumerate()
    {
        let compute_wave = |period: usize| (TAU * (time % period) as f32 / period as f32).sin();
        level = 0.999 * level + 0.2 * noise[0];
        amplitude = 0.995 * amplitude + 0.1 * noise[1];
        let waves = (3.0 + amplitude) * compute_wave(48) + compute_wave(336);
        signal.push(20.0 + level + waves + 0.1 * noise[2]);
    }
    let create_windows = |starts: Vec<usize>| {
        Matrix::from_shape_fn((starts.len(), 97), |(row, column)| {
            signal[starts[row] + column]
        })
    };
    let draw_start = |_| row_count + sampler.draw_index(window_count - row_count + 1);
    let queries = create_windows((0..sampler.query_count).map(draw_start).collect());
    let spikes = map_elements(queries.clone(), |row, column, value| {
        value
            + if column.abs_diff(row % 97) <= 2 {
                25.0
            } else {
                0.0
            }
    });
    let centered = &queries - &(queries.sum_axis(Axis(1)).insert_axis(Axis(1)) / 97.0);
    Dataset::new(create_windows((0..built_count).collect()))
        .with_append(&create_windows((built_count..row_count).collect()))
        .with_queries("ordinary", queries)
        .with_queries("spike", spikes)
        .with_queries("centered", centered)
}

/// A lidar scan of a street, in meters: the ground and two walls, with a density that falls with the
/// range. The affected queries are in the empty space around them.
fn generate_point_cloud(sampler: &Sampler) -> Dataset {
    Dataset::draw(sampler, 30_000, &|count| {
        let mut rows = sampler.draw_normal(count, 3) * 0.01;
        for mut row in rows.rows_mut() {
            let (y, x) = (TAU * sampler.draw_fraction()).sin_cos();
            let z = 0.05 - 0.015 * sampler.draw_index(32) as f32;
            let ground_range = if z < 0.0 { -1.8 / z } else { f32::INFINITY };
            let range = ground_range.min(12.0 / y.abs()).min(120.0);
            row.scaled_add(range, &array![x, y, z]);
        }
        rows
    })
    .with_affected_queries(sampler.draw_normal(sampler.query_count, 3) * array![[40.0, 8.0, 5.0]])
}

/// Unscaled columns: a year, three log-normal amounts, seven counts, six flags and six measurements.
/// -9999 replaces 2% of the measurements, and half of those of an affected query.
fn generate_unscaled_columns(sampler: &Sampler) -> Dataset {
    let draw_latent = create_low_rank_clusters(sampler, 23, 30, 0.7);
    let draw_rows = |count, missing_fraction: f32| {
        map_elements(draw_latent(count), |_, column, value| match column {
            0 => (2010.0 + 5.0 * value).round(),
            1..4 => 10f32.powi(column as i32) * value.exp(),
            4..11 => (1.0 + value).exp().floor(),
            11..17 => f32::from(value > 0.5),
            _ if sampler.draw_fraction() < missing_fraction => -9999.0,
            _ => value,
        })
    };
    Dataset::draw(sampler, 30_000, &|count| draw_rows(count, 0.02))
        .with_affected_queries(draw_rows(sampler.query_count, 0.5))
}

/// Log-normal payments. Half end in .99, so they have many ties, and a tenth are negative. The filter
/// keeps the negative ones.
fn generate_amounts(sampler: &Sampler) -> Dataset {
    Dataset::draw(sampler, 30_000, &|count| {
        let amounts = draw_log_normal(sampler, count, 1, 2.0) * 30.0;
        map_elements(amounts, |row, _, amount| match row % 10 {
            0 => -amount,
            1..6 => amount.floor() + 0.99,
            _ => (amount * 100.0).ceil() / 100.0,
        })
    })
    .with_custom_filter(|row| row % 10 == 0)
}
