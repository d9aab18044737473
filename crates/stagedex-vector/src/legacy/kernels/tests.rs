//! Checks each kernel, on every instruction set of this CPU, against the layout that it documents.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::product_code::{CODEWORD_COUNT, GROUP_CODE_BYTES};
use super::*;
use crate::kernels::tests::{
    PADDED_DIMENSIONS, assert_near, check_each_case, compute_dot, draw_values,
};
use crate::simd::{LANE_COUNT, as_lanes};

fn draw_bytes(count: usize, seed: u64) -> Vec<u8> {
    Vec::from_iter(SmallRng::seed_from_u64(seed).random_iter().take(count))
}

/// Returns a word of two `bfloat16`.
fn pack_halves(low: f32, high: f32) -> [u8; 4] {
    (low.to_bits() >> 16 | high.to_bits() >> 16 << 16).to_le_bytes()
}

/// Asserts that `actual` is the inner product of `query` and `values`, if the query is rounded to 7 bits.
#[track_caller]
fn assert_rounded_product(actual: f32, query: &[f32], values: &[f32]) {
    let deviation = (compute_dot(values, values) / 12.0).sqrt() / 63.0;
    assert_near(actual, compute_dot(query, values), 5.0 * deviation);
}

#[test]
fn scan_reproduces_inner_products_of_codewords() {
    check_each_case(&PADDED_DIMENSIONS, |kernels, dimension| {
        let subspace_dimension = match dimension {
            ..=32 => 1,
            33..=256 => 2,
            _ => 4,
        };
        let code_bytes = dimension / subspace_dimension / 2;
        let (codewords, query) = (
            draw_values(dimension * CODEWORD_COUNT, 12),
            draw_values(dimension, 13),
        );
        let codewords = as_lanes(&codewords);
        let (mut content, mut expected) = (Vec::new(), Vec::new());
        for first_row in [0, 64, 128] {
            let lines = draw_bytes(code_bytes * BLOCK_ROW_COUNT, first_row as u64);
            content.extend(&lines);
            for row in 0..BLOCK_ROW_COUNT {
                let decode_value = |column: usize| {
                    let group = column / (LANE_COUNT * subspace_dimension);
                    let line = group * GROUP_CODE_BYTES + column % GROUP_CODE_BYTES;
                    let byte = lines[line * BLOCK_ROW_COUNT + row % 16 * 4 + row / 16];
                    let shift = column % LANE_COUNT / GROUP_CODE_BYTES * 4;
                    codewords[column][usize::from(byte >> shift & 15)]
                };
                let decoded = Vec::from_iter((0..dimension).map(decode_value));
                let bias = (first_row + row) as f32;
                content.extend(pack_halves(bias, 2.0));
                expected.push(7.0 + bias + 2.0 * compute_dot(&query, &decoded));
            }
        }
        let table = kernels.create_lookup_table(codewords, subspace_dimension, &query);
        let masks = [(0, u64::MAX << 5), (64, u64::MAX), (128, u64::MAX >> 22)];
        let create_block = |(content, (first_row, mask))| ScanBlock {
            content,
            mask,
            list: 0,
            first_row,
            offset: 7.0,
            scale_factor: -table.step * table.zero_sum,
        };
        let contents = content.chunks(get_block_bytes(code_bytes));
        let blocks = Vec::from_iter(contents.zip(masks).map(create_block));
        let scan_rows = |bound| {
            let mut candidates = Vec::new();
            kernels.scan_masked_blocks(&table, &blocks, 3, table.step, bound, &mut candidates);
            candidates
        };
        let candidates = scan_rows(f32::INFINITY);
        assert!(candidates.iter().map(|it| it.row).eq(5..170));
        for candidate in &candidates {
            let tolerance = 10.0 * table.get_rounding_deviation();
            assert_near(
                candidate.lower_bound,
                expected[candidate.row as usize],
                tolerance,
            );
        }
        let near_rows = candidates.iter().filter(|it| it.lower_bound <= 90.0);
        let actual_rows = scan_rows(90.0).into_iter().map(|it| it.row);
        assert!(actual_rows.eq(near_rows.map(|it| it.row)));
    });
}

#[test]
fn extension_multiplies_as_its_levels_do() {
    check_each_case(&[256, 512], |kernels, dimension| {
        let extension = draw_bytes(get_extension_bytes(dimension), 20);
        let step = Grid::new(dimension, SIGN_SUBSPACE_DIMENSION).step / 7.0;
        let decode_level = |column: usize| {
            let (part, index) = (&extension[column / 256 * 96..], column % 256);
            let upper_bits = part[index % 64] >> (index / 64 * 2) & 3;
            let low_bit = part[64 + index % 32] >> (index / 32) & 1;
            step * (f32::from(2 * upper_bits + low_bit) - 3.5)
        };
        let levels = Vec::from_iter((0..dimension).map(decode_level));
        let query = draw_values(dimension, 21);
        let product = ExtensionQuery::new(kernels, &query).compute_product(&extension);
        assert_near(product, compute_dot(&query, &levels), 0.01);
    });
}

#[test]
fn sub_centroids_estimate_distances_relative_to_the_origin() {
    let cases = [(16, 8), (64, 4), (96, 4), (768, 2), (4096, 2)];
    for (dimension, bit_count) in cases {
        check_each_case(&[dimension], |kernels, dimension| {
            let difference = draw_values(dimension, 1);
            let origin = Vec::from_iter(draw_values(dimension, 2).iter().map(|it| 100.0 * it));
            let query = SubCentroidQuery {
                vector: &Vec::from_iter(origin.iter().zip(&difference).map(|(a, b)| a + b)),
                origin: &origin,
                product_weight: 2.0,
                centroid_distance: 3.0,
            };
            let mut scores = SublistScores::default();
            for count in [1, 16, 37] {
                let codes = Vec::from_iter(
                    (0..count).map(|it| draw_bytes(dimension * bit_count / 8, it as u64)),
                );
                let create_record = |(index, code): (usize, &Vec<u8>)| {
                    [
                        code,
                        &0.5f32.to_le_bytes()[..],
                        &pack_halves(5.0, index as f32),
                    ]
                    .concat()
                };
                let records = Vec::from_iter(codes.iter().enumerate().map(create_record));
                let mut content = Vec::new();
                for tile in records.chunks(LANE_COUNT) {
                    for start in (0..get_sub_centroid_bytes(dimension)).step_by(4) {
                        content.extend(tile.iter().flat_map(|record| &record[start..start + 4]));
                    }
                }
                content.extend([0xFF; SUB_CENTROID_PADDING_BYTES]);
                let start = scores.distances.len();
                kernels.score_sub_centroids(&query, &content, count, &mut scores);
                assert_eq!(scores.distances.len(), start + count);
                for (index, code) in codes.iter().enumerate() {
                    let (group_count, max_level) = (8 / bit_count, u8::MAX >> (8 - bit_count));
                    let decode_level = |column: usize| {
                        let byte = code[column / 4 / group_count * 4 + column % 4];
                        let level = byte >> (column / 4 % group_count * bit_count) & max_level;
                        f32::from(level) - f32::from(max_level) / 2.0
                    };
                    let levels = Vec::from_iter((0..dimension).map(decode_level));
                    assert_rounded_product(
                        8.0 - scores.distances[start + index],
                        &difference,
                        &levels,
                    );
                    assert_eq!(scores.squared_radii[start + index], index as f32);
                }
            }
        });
    }
}
