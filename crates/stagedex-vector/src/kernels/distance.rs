//! Exact operations on `f32` vectors.

use bytemuck::cast;

use crate::simd::{LANE_COUNT, Lanes, Simd, as_lanes, as_lanes_mut, define_kernel};

/// Sums `(a - b)^2` if `IS_L2`, and `a * b` otherwise.
#[inline(always)]
fn sum_terms<S: Simd, const IS_L2: bool>(simd: S, a: &[f32], b: &[f32]) -> f32 {
    // Two accumulators hide the latency of the multiply-add.
    let mut sums = [simd.splat(0.0); 2];
    let ((a_lanes, a_tail), (b_lanes, b_tail)) = (a.as_chunks(), b.as_chunks());
    for (&a, &b) in a_lanes.iter().zip(b_lanes) {
        let (a, b) = (cast::<Lanes, _>(a), cast::<Lanes, _>(b));
        let difference = simd.subtract(a, b);
        let (a, b) = if IS_L2 {
            (difference, difference)
        } else {
            (a, b)
        };
        sums = [sums[1], simd.multiply_add(a, b, sums[0])];
    }
    let mut sum = simd.reduce_sum(simd.add(sums[0], sums[1]));
    for (a, b) in a_tail.iter().zip(b_tail) {
        sum += if IS_L2 { (a - b) * (a - b) } else { a * b };
    }
    sum
}

define_kernel! {
    /// Returns the squared Euclidean distance. The vectors need no padding.
    fn compute_squared_distance(simd, a: &[f32], b: &[f32]) -> f32 {
        sum_terms::<S, true>(simd, a, b)
    }
}

define_kernel! {
    /// Returns the inner product. The vectors need no padding.
    fn compute_dot(simd, a: &[f32], b: &[f32]) -> f32 {
        sum_terms::<S, false>(simd, a, b)
    }
}

define_kernel! {
    /// Returns the index and value of a minimum. If no value is below infinity, the index is 0.
    fn find_minimum(simd, values: &[f32]) -> (usize, f32) {
        let mut indexes = cast::<Lanes, _>(std::array::from_fn(|lane| lane as f32));
        let (mut minima, mut minimum_indexes) = (simd.splat(f32::INFINITY), simd.splat(0.0));
        for &lanes in as_lanes(values) {
            minimum_indexes = simd.select_less(cast(lanes), minima, indexes, minimum_indexes);
            minima = simd.minimum(cast(lanes), minima);
            indexes = simd.add(indexes, simd.splat(LANE_COUNT as f32));
        }
        let minimum = simd.reduce_minimum(minima);
        let larger_lanes = simd.compare_less(simd.splat(minimum), minima);
        let lane = larger_lanes.trailing_ones() as usize % LANE_COUNT;
        (cast::<_, Lanes>(minimum_indexes)[lane] as usize, minimum)
    }
}

define_kernel! {
    /// Appends the index and value of each of `values` below `limit` to `taken`, and replaces it with
    /// infinity.
    fn take_values_below(simd, values: &mut [f32], limit: f32, taken: &mut Vec<(u32, f32)>) {
        for (index, lanes) in as_lanes_mut(values).iter_mut().enumerate() {
            let mut mask = simd.compare_less(cast(*lanes), simd.splat(limit));
            while mask != 0 {
                let lane = mask.trailing_zeros() as usize % LANE_COUNT;
                let value = std::mem::replace(&mut lanes[lane], f32::INFINITY);
                taken.push(((index * LANE_COUNT + lane) as u32, value));
                mask &= mask - 1;
            }
        }
    }
}

define_kernel! {
    fn count_values_below(simd, values: &[f32], limit: f32) -> usize {
        let mut count = 0;
        for &lanes in as_lanes(values) {
            count += simd.compare_less(cast(lanes), simd.splat(limit)).count_ones() as usize;
        }
        count
    }
}

define_kernel! {
    /// Appends `first_index` plus each index at which `products` plus the weighted `norms` exceeds
    /// `thresholds + offset`.
    fn find_large_products(simd, products: &[f32], norms: [(&[f32], f32); 2], thresholds: &[f32], offset: f32, first_index: usize, indexes: &mut Vec<usize>) {
        for (index, (&products, &thresholds)) in as_lanes(products).iter().zip(as_lanes(thresholds)).enumerate() {
            let mut max_products = cast(products);
            for (norms, weight) in norms {
                max_products = simd.multiply_add(cast(as_lanes(norms)[index]), simd.splat(weight), max_products);
            }
            let mut mask = simd.compare_less(simd.add(cast(thresholds), simd.splat(offset)), max_products);
            while mask != 0 {
                indexes.push(first_index + index * LANE_COUNT + mask.trailing_zeros() as usize);
                mask &= mask - 1;
            }
        }
    }
}
