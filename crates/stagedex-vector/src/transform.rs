//! Maps a table's vectors to the space in which centroids and codes are defined.

use serde::{Deserialize, Serialize};
use stagedex_core::Metric;

use crate::matrix::Matrix;
use crate::rotation::Rotation;
use crate::simd::{Kernels, LANE_COUNT};
use crate::vectors::normalize;

pub const MAX_DIMENSION: usize = 4096;
/// The origin of vectors of any dimension.
pub static ZEROS: [f32; MAX_DIMENSION] = [0.0; MAX_DIMENSION];

/// A longer vector in the model's space is shortened to this norm, so that no sum of squares
/// overflows. Its codes then give only its direction.
pub const MAX_NORM: f32 = (1u64 << 56) as f32;

const MEDIAN_SAMPLE_COUNT: usize = 101;
/// Rows whose typical magnitude has a binary exponent of at most this size are not scaled.
const MAX_UNSCALED_EXPONENT: f32 = 16.0;
const MAX_SCALE_EXPONENT: f32 = 120.0;

/// Returns the number of dimensions that one 4-bit code stands for.
///
/// Estimates become more accurate as the dimension grows, so long vectors need fewer bits a value.
pub fn get_subspace_dimension(dimension: usize) -> usize {
    match dimension {
        ..=32 => 1,
        33..=256 => 2,
        _ => 4,
    }
}

pub fn get_padded_dimension(dimension: usize) -> usize {
    dimension.next_multiple_of(LANE_COUNT * get_subspace_dimension(dimension))
}

/// Normalizes (under cosine), subtracts a center, scales, pads with zeros and rotates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transform {
    pub metric: Metric,
    pub center: Vec<f32>,
    rotation: Rotation,
    /// A power of two that keeps squared distances within the range of `f32`. A model file has it
    /// among its options.
    #[serde(skip)]
    pub scale: f32,
}

impl Transform {
    /// Under cosine, `rows` are normalized.
    pub fn fit_to_rows(metric: Metric, rows: Matrix<'_>) -> Self {
        let center = rows.estimate_median(MEDIAN_SAMPLE_COUNT);
        Self {
            metric,
            rotation: Rotation::new(get_padded_dimension(rows.dimension)),
            scale: choose_scale(rows, &center),
            center,
        }
    }

    /// Returns whether the sizes of a decoded transform fit each other.
    pub fn is_consistent(&self) -> bool {
        (1..=MAX_DIMENSION).contains(&self.dimension())
            && self.rotation.has_dimension(self.padded_dimension())
    }

    pub fn dimension(&self) -> usize {
        self.center.len()
    }

    pub fn padded_dimension(&self) -> usize {
        get_padded_dimension(self.dimension())
    }

    /// Appends the transformed `vector` to `output`.
    pub fn append_row(&self, kernels: Kernels, vector: &[f32], output: &mut Vec<f32>) {
        let start = output.len();
        output.extend_from_slice(vector);
        if self.metric == Metric::Cosine {
            normalize(kernels, &mut output[start..]);
        }
        for (value, center) in output[start..].iter_mut().zip(&self.center) {
            *value = (*value - center) * self.scale;
        }
        let row = &mut output[start..];
        if self.metric != Metric::Cosine && kernels.compute_dot(row, row) > MAX_NORM.powi(2) {
            // The difference of halves cannot overflow.
            for ((value, original), center) in row.iter_mut().zip(vector).zip(&self.center) {
                *value = 0.5 * original - 0.5 * center;
            }
            normalize(kernels, row);
            row.iter_mut().for_each(|value| *value *= MAX_NORM);
        }
        self.rotate_suffix(kernels, output, start);
    }

    /// Pads and rotates the vector that starts at `values[start]`.
    pub fn rotate_suffix(&self, kernels: Kernels, values: &mut Vec<f32>, start: usize) {
        values.resize(start + self.padded_dimension(), 0.0);
        self.rotation.rotate_vector(kernels, &mut values[start..]);
    }

    /// Returns the zero vector in the model's space.
    pub fn compute_origin(&self, kernels: Kernels) -> Vec<f32> {
        let mut origin = self.center.iter().map(|it| -it * self.scale).collect();
        self.rotate_suffix(kernels, &mut origin, 0);
        origin
    }
}

fn choose_scale(rows: Matrix<'_>, center: &[f32]) -> f32 {
    let find_magnitude = |row: &[f32]| {
        let differences = row.iter().zip(center).map(|(a, b)| (a - b).abs());
        differences.fold(0.0, f32::max)
    };
    let sample = rows
        .rows()
        .step_by(rows.row_count() / MEDIAN_SAMPLE_COUNT + 1);
    let mut magnitudes: Vec<_> = sample.map(find_magnitude).filter(|&it| it > 0.0).collect();
    magnitudes.sort_by(f32::total_cmp);
    let exponent = magnitudes
        .get(magnitudes.len() / 2)
        .map_or(0.0, |it| it.log2());
    if exponent.abs() <= MAX_UNSCALED_EXPONENT {
        return 1.0;
    }
    2f32.powi(-exponent.clamp(-MAX_SCALE_EXPONENT, MAX_SCALE_EXPONENT) as i32)
}
