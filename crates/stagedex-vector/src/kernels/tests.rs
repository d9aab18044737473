//! Checks every supported instruction set against scalar definitions, and so against the others.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::matrix::Matrix;
use crate::row_record::{BandFactors, PARTITION_BYTES};
use crate::shape::{Band, CodeShape};
use crate::simd::Kernels;
use crate::transform::ZEROS;

pub(crate) const PADDED_DIMENSIONS: [usize; 5] = [16, 64, 96, 768, 4096];

pub(crate) fn draw_values(count: usize, seed: u64) -> Vec<f32> {
    let mut random = SmallRng::seed_from_u64(seed);
    (0..count).map(|_| random.random_range(-1.0..1.0)).collect()
}

pub(crate) fn compute_dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn compute_distance(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| (a - b).powi(2)).sum()
}

#[track_caller]
pub(crate) fn assert_near(actual: f32, expected: f32, tolerance: f32) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "{actual} is not within {tolerance} of {expected}"
    );
}

pub(crate) fn check_each_case(dimensions: &[usize], check: impl Fn(Kernels, usize)) {
    for kernels in Kernels::list_supported() {
        for &dimension in dimensions {
            println!("{kernels:?}, dimension {dimension}");
            check(kernels, dimension);
        }
    }
}

#[test]
fn exact_kernels_accept_any_length() {
    check_each_case(&[1, 15, 16, 17, 100, 768], |kernels, dimension| {
        let (a, b) = (draw_values(dimension, 1), draw_values(dimension, 2));
        assert_near(kernels.compute_dot(&a, &b), compute_dot(&a, &b), 1e-3);
        assert_near(
            kernels.compute_squared_distance(&a, &b),
            compute_distance(&a, &b),
            1e-2,
        );
    });
}

#[test]
fn minimum_is_found_at_every_index() {
    check_each_case(&[16, 96], |kernels, length| {
        for index in 0..length {
            let mut values = draw_values(length, 3);
            values[(index + 5) % length] = f32::NAN;
            values[index] = -2.0;
            assert_eq!(kernels.find_minimum(&values), (index, -2.0));
        }
        assert_eq!(kernels.find_minimum(&vec![f32::INFINITY; length]).0, 0);
    });
}

#[test]
fn hadamard_transform_matches_its_matrix() {
    check_each_case(&[16, 32, 256], |kernels, length| {
        let (input, factors) = (draw_values(length, 4), draw_values(length, 5));
        let mut output = input.clone();
        kernels.apply_hadamard(&mut output, &factors);
        for (row, &actual) in output.iter().enumerate() {
            let get_term = |column: usize| {
                (-1.0f32).powi((row & column).count_ones() as i32) * input[column] * factors[column]
            };
            assert_near(actual, (0..length).map(get_term).sum(), 1e-3);
        }
    });
}

#[test]
fn scalar_code_rounds_to_nearest() {
    check_each_case(&PADDED_DIMENSIONS, |kernels, dimension| {
        let [vector, origin, query] = [6, 7, 8].map(|seed| draw_values(dimension, seed));
        let mut code = vec![0; dimension];
        let step = kernels.encode_difference(&vector, &origin, &mut code).step;
        let decoded: Vec<_> = code
            .iter()
            .zip(&origin)
            .map(|(&code, origin)| origin + step * f32::from(code))
            .collect();
        for (&decoded, &value) in decoded.iter().zip(&vector) {
            assert_near(decoded, value, 0.501 * step);
        }
        assert_near(
            kernels.compute_code_distance(&query, &origin, &code, step),
            compute_distance(&query, &decoded),
            0.05,
        );
        let expected = compute_dot(&query, &decoded) - compute_dot(&query, &origin);
        assert_near(
            step * kernels.compute_code_dot(&query, &code),
            expected,
            0.01,
        );
    });
}

#[test]
fn centroid_matrix_is_accurate_far_from_the_origin() {
    check_each_case(&PADDED_DIMENSIONS, |kernels, dimension| {
        let draw_rows = |count: usize, seed| -> Vec<_> {
            draw_values(count * dimension, seed)
                .iter()
                .map(|value| value + 100.0)
                .collect()
        };
        let (centroids, vectors) = (draw_rows(45, 9), draw_rows(11, 10));
        let (centroids, vectors) = (
            Matrix::new(&centroids, dimension),
            Matrix::new(&vectors, dimension),
        );
        let (matrix, mut scratch) = (
            CentroidMatrix::new(kernels, centroids),
            DistanceScratch::default(),
        );
        let mut visited = vec![Vec::new(); vectors.row_count()];
        matrix.visit_nearest(
            vectors,
            &vectors.list_row_indexes(),
            45,
            &mut scratch,
            |row, centroid, distance| {
                visited[row as usize].push((distance, centroid));
            },
        );
        for (vector, visited) in vectors.rows().zip(visited) {
            assert!(visited.is_sorted_by_key(|(distance, _)| *distance));
            let (distances, error) = matrix.compute_distances(vector, &mut scratch);
            for (distance, centroid) in visited {
                let expected = compute_distance(vector, centroids.get_row(centroid));
                assert_near(distance, expected, 2.0 * error);
                assert_near(distances[centroid], expected, 2.0 * error);
            }
        }
        let query = draw_values(dimension, 11);
        let (negated_dots, error) = matrix.compute_negated_dots(&query, &mut scratch);
        for (&actual, centroid) in negated_dots.iter().zip(centroids.rows()) {
            assert_near(-actual, compute_dot(&query, centroid), 2.0 * error);
        }
    });
}

#[test]
fn narrow_sums_hold_the_largest_inner_products() {
    // Parallel and opposite vectors whose values have one magnitude maximize every partial sum.
    check_each_case(&[16, 64, 96, 192, 768, 4096], |kernels, dimension| {
        let patterns: [&dyn Fn(usize) -> f32; 4] = [
            &|_| 1.0,
            &|column| [1.0, -1.0, 0.0, 0.0][column % 4],
            &|column| f32::from(column + 16 >= dimension),
            &|column| if column % 4 == 3 { -1.0 } else { 0.3 },
        ];
        let mut values: Vec<_> = patterns
            .iter()
            .flat_map(|get| (0..dimension).map(get))
            .collect();
        values.extend(values.clone().iter().map(|value| -value));
        let vectors = Matrix::new(&values, dimension);
        let matrix = CentroidMatrix::with_origin(kernels, vectors, &vec![0.0; dimension]);
        let mut visit_count = 0;
        let check_distance = |row: u32, centroid: usize, distance: f32| {
            let (a, b) = (vectors.get_row(row as usize), vectors.get_row(centroid));
            let tolerance = 0.2 * (compute_dot(a, a) * compute_dot(b, b)).sqrt();
            assert_near(distance, compute_distance(a, b), tolerance);
            visit_count += 1;
        };
        let (rows, mut scratch) = (vectors.list_row_indexes(), DistanceScratch::default());
        matrix.visit_nearest(vectors, &rows, rows.len(), &mut scratch, check_distance);
        assert_eq!(visit_count, 64);
    });
}

#[test]
fn row_tiles_find_the_centroid_with_the_lowest_cost() {
    const ROW_COUNT: usize = 45;
    const CENTROID_COUNT: usize = 7;
    check_each_case(&PADDED_DIMENSIONS, |kernels, dimension| {
        // Each vector is followed by its extra coordinate and its penalty.
        let values = draw_values((ROW_COUNT + CENTROID_COUNT) * (dimension + 2), 3);
        let vectors = Vec::from_iter(values.chunks(dimension + 2));
        let (rows, centroids) = vectors.split_at(ROW_COUNT);
        let (mut quantized, mut tiles) = (QuantizedRows::default(), RowTiles::default());
        for (index, row) in rows.iter().enumerate() {
            quantized.push_row(kernels, &row[..dimension], &vec![0.0; dimension]);
            tiles.push_row(
                &quantized,
                index,
                row[dimension],
                index % CENTROID_COUNT,
                row[dimension + 1],
            );
        }
        let mut tiled = vec![TiledCentroid::default(); CENTROID_COUNT];
        for (tiled, centroid) in tiled.iter_mut().zip(centroids) {
            tiled.assign(
                kernels,
                &centroid[..dimension],
                centroid[dimension],
                centroid[dimension + 1],
            );
        }
        let (mut moved_rows, tolerance) = (Vec::new(), 0.04 * (dimension as f32).sqrt());
        kernels.assign_row_tiles(&mut tiles, &tiled, &mut moved_rows);
        let has_moved = |&row: &usize| tiles.get_assignment(row).0 != row % CENTROID_COUNT;
        assert_eq!(moved_rows, Vec::from_iter((0..ROW_COUNT).filter(has_moved)));
        for (index, row) in rows.iter().enumerate() {
            let (point, stay_penalty) = (&row[..=dimension], row[dimension + 1]);
            let compute_cost = |centroid: usize| {
                compute_distance(point, centroids[centroid]) - compute_dot(point, point)
                    + centroids[centroid][dimension + 1]
                    + stay_penalty * f32::from(centroid == index % CENTROID_COUNT)
            };
            let (centroid, cost) = tiles.get_assignment(index);
            assert_near(cost, compute_cost(centroid), tolerance);
            assert!((0..CENTROID_COUNT).all(|other| cost < compute_cost(other) + tolerance));
        }
    });
}

/// Returns the levels of `band`, whose planes start `words`.
fn unpack_levels(band: Band, words: &[u32]) -> Vec<f32> {
    let get_level = |index: usize| {
        let shift = index % 4 * 8 + index % 32 / 4;
        let get_bit =
            |plane| (words[plane * band.count_plane_words() + index / 32] >> shift & 1) << plane;
        (0..band.bit_count).map(get_bit).sum::<u32>() as f32
    };
    (0..band.length).map(get_level).collect()
}

/// Returns the bytes of a query, padded to whole words of a plane, and their values.
fn draw_query_code(dimension: usize, seed: u64) -> (Vec<i32>, Vec<f32>) {
    let values = draw_values(dimension.next_multiple_of(32), seed).into_iter();
    let code = Vec::from_iter(values.map(|it| (63.9 * it) as i8));
    (
        bytemuck::pod_collect_to_vec(&code),
        code.into_iter().map(f32::from).collect(),
    )
}

#[test]
fn band_code_has_the_nearest_levels_and_is_exact_for_a_parallel_query() {
    check_each_case(&PADDED_DIMENSIONS, |kernels, dimension| {
        let values = draw_values(dimension, 1);
        for bit_count in 1..=4 {
            let (band, mut words) = (
                Band {
                    start: 0,
                    length: dimension,
                    bit_count,
                    dimension,
                },
                Vec::new(),
            );
            let sums = kernels.encode_band(band, &values, &ZEROS, &mut words);
            let step = band.get_unit_step() * (sums.squared_norm / dimension as f32).sqrt();
            let middle = band.get_middle_level();
            let levels = Vec::from_iter(unpack_levels(band, &words).iter().map(|it| it - middle));
            for (&level, value) in levels.iter().zip(&values) {
                assert_near(level, (value / step).clamp(-middle, middle), 0.501);
            }
            let product = sums.compute_scale(band, 0.0)
                * band.get_unit_scale()
                * compute_dot(&levels, &values);
            assert_near(product / compute_dot(&values, &values), 1.0, 1e-3);
        }
    });
}

#[test]
fn records_give_the_scores_of_their_definition() {
    check_each_case(&[320, 768, 4096], |kernels, dimension| {
        let bands = CodeShape::new(dimension, true).get_rescore_bands();
        let (values, (code, query)) =
            (draw_values(dimension * 2, 1), draw_query_code(dimension, 2));
        // Powers of two keep the arithmetic exact, so one wrong bit changes the score.
        let (scales, factors) = ([1.0, 4.0, 0.5], [1.0, 0.5, 16.0]);
        let (mut words, mut expected) = (Vec::new(), 3.0 + 0.5 * 8.0);
        for (index, band) in bands.into_iter().enumerate() {
            let start = words.len();
            kernels.encode_band(band, &values, &ZEROS, &mut words);
            let product = compute_dot(&unpack_levels(band, &words[start..]), &query[band.values()]);
            expected -= scales[index] * (factors[index] * product + 2.0);
        }
        let record = [
            &[0; PARTITION_BYTES],
            bytemuck::bytes_of(&BandFactors::new(8.0, scales)),
            bytemuck::cast_slice(&words),
        ]
        .concat();
        let terms = RecordTerms {
            base: 3.0,
            bias_weight: 0.5,
            base_deviation: 10.0,
            bands: factors.map(|factor| BandTerms {
                factor,
                offset: 2.0,
                variance: 4.0,
            }),
        };
        let queries = RecordQueries {
            bands,
            terms: &[RecordTerms::default(), terms],
            codes: &[&vec![0; query.len()], bytemuck::cast_slice(&code)].concat(),
            code_length: query.len(),
        };
        let mut scores = Vec::new();
        kernels.score_records(&queries, &[&record[..]; 2], &[1, 0], &mut scores);
        assert_eq!(scores, [[expected, 13.0], [0.0, 0.0]]);
    });
}

#[test]
fn query_code_has_the_nearest_levels_of_the_residual() {
    check_each_case(&PADDED_DIMENSIONS, |kernels, dimension| {
        let [query, origin] = [1, 2].map(|seed| draw_values(dimension, seed));
        let (bytes, floats) = draw_query_code(dimension, 3);
        let expected = Vec::from_iter(
            (0..dimension).map(|it| query[it] + 0.3 * origin[it] - 0.01 * floats[it]),
        );
        for centroid in [
            CentroidValues::Bytes(&bytemuck::cast_slice(&bytes)[..dimension]),
            CentroidValues::Floats(&floats[..dimension]),
        ] {
            let residual = Residual {
                query: &query,
                origin: &origin,
                origin_factor: 0.3,
                centroid,
                centroid_factor: 0.01,
            };
            assert_eq!(residual.compute_values(), expected);
            let mut code = vec![0; dimension];
            let band = kernels.quantize_query(&residual, &mut code);
            for (&level, value) in code.iter().zip(&expected) {
                assert_near(level.into(), value / band.step, 0.501);
            }
            assert_eq!(code.iter().map(|it| it.abs()).max(), Some(63));
            assert_eq!(band.sum, code.iter().map(|&it| f32::from(it)).sum::<f32>());
            assert_near(
                band.squared_norm / compute_dot(&expected, &expected),
                1.0,
                1e-4,
            );
        }
    });
}

#[test]
fn tiles_give_the_scores_of_their_definition() {
    check_each_case(&PADDED_DIMENSIONS, |kernels, dimension| {
        for (may_project, is_dot, record_count, is_leaf) in [
            (false, false, 16, false),
            (false, false, 9, true),
            (true, true, 5, false),
            (true, false, 1, false),
            (true, false, 16, false),
            (true, false, 3, true),
        ] {
            let shape = CodeShape::new(dimension, may_project);
            let bands = if is_leaf {
                shape.get_leaf_bands()
            } else {
                shape.get_scan_bands()
            };
            let format = &TileFormat::new(bands, is_dot, true);
            let (codes, query) = draw_query_code(shape.get_code_dimension(), 1);
            let bands = [0.002, 0.003].map(|factor| BandTerms {
                factor,
                offset: 0.1,
                variance: 100.0 * factor,
            });
            let terms = TileTerms {
                base: 3.0,
                square_weight: 0.5,
                radial_weight: -0.7,
                bands,
                radius_variance: 0.01,
            };
            let (mut records, mut expected) = (Vec::new(), Vec::new());
            for row in 0..record_count {
                let (values, mut words) = (
                    draw_values(shape.get_code_dimension(), 2 + u64::from(row)),
                    Vec::new(),
                );
                let exact = RecordFactors {
                    radius: 2.0 + row as f32,
                    scales: [1.5, 0.8],
                    radial_component: 0.6,
                };
                let factors = format.decode_factors(format.encode_factors(exact));
                assert!((1.0..1.13).contains(&(factors.radius / exact.radius)));
                assert_near(factors.scales[1], exact.scales[1], 0.013 * factors.radius);
                assert!(!is_dot || (factors.radial_component - 0.6).abs() < 0.002 * factors.radius);
                let mut score = 3.0 + 0.5 * factors.radius.powi(2) - 0.7 * factors.radial_component;
                let mut variance = 0.01 * factors.radius.powi(2);
                for ((band, terms), scale) in
                    format.bands.into_iter().zip(bands).zip(factors.scales)
                {
                    variance += scale * scale * terms.variance;
                    if band.length > 0 {
                        let start = words.len();
                        kernels.encode_band(band, &values, &ZEROS, &mut words);
                        let sum = compute_dot(
                            &unpack_levels(band, &words[start..]),
                            &query[band.values()],
                        );
                        score -= scale * (terms.factor * sum + terms.offset);
                    }
                }
                words.extend([format.encode_factors(exact), 100 + row]);
                records.push(words);
                expected.push(score - variance.sqrt());
            }
            let mut content = Vec::new();
            format.append_tiles(
                &Vec::from_iter(records.iter().map(|it| bytemuck::cast_slice(it))),
                &mut content,
            );
            content.resize(content.len() + TILE_PADDING_BYTES, 0xFF);
            let mask = 0b1111_1111_1111_1101 & u16::MAX >> (16 - record_count);
            let tiles = [Tile {
                content: &content,
                record_count: record_count as u16,
                mask,
                query: 0,
                tag: 7,
            }];
            let queries = TileQueries {
                format,
                terms: &[terms],
                codes: &codes,
                code_length: codes.len(),
            };
            let (mut scores, mut rows) = (Default::default(), Vec::new());
            let whole_tile = Tile::new(&content, 0..records.len(), format.record_bytes, 0);
            kernels.score_tiles(&queries, &[whole_tile], 1.0, &mut scores);
            let [scores, estimates] = scores;
            for (&score, &expected) in scores.iter().zip(&expected) {
                assert_near(score, expected, 1e-3);
            }
            assert!(scores[expected.len()..].iter().all(|it| it.is_infinite()));
            let bound = scores[expected.len() / 2];
            kernels.scan_tiles(&queries, &tiles, bound, &[f32::MIN; 8], 0.0, &mut rows);
            for row in &rows {
                let estimate = estimates[row.row_word as usize - 100];
                assert_near(estimate, row.lower_bound + row.margin, 1e-3);
            }
            let selected =
                (0..record_count).filter(|&row| row != 1 && scores[row as usize] <= bound);
            assert_eq!(
                Vec::from_iter(rows.iter().map(|it| (it.row_word, it.tag, it.lower_bound))),
                Vec::from_iter(selected.map(|row| (100 + row, 7, scores[row as usize])))
            );
            // A few selected records are multiplied one by one, with the same result.
            for mask in
                [1 << 15, 0b1_0010, 0b1_0000_1001].map(|it| it & u16::MAX >> (16 - record_count))
            {
                rows.clear();
                let tiles = [Tile { mask, ..tiles[0] }];
                kernels.scan_tiles(&queries, &tiles, f32::MAX, &[f32::MIN; 8], 0.0, &mut rows);
                let lanes = (0..record_count as usize).filter(|lane| mask >> lane & 1 != 0);
                assert_eq!(
                    Vec::from_iter(rows.iter().map(|it| it.lower_bound)),
                    Vec::from_iter(lanes.map(|lane| scores[lane]))
                );
            }
        }
    });
}
