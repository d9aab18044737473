//! RaBitQ's fixed codewords, which form a uniform grid.
//!
//! The layout is that of `product_code`, so one scan serves both. A subspace's code has the grid
//! level of its first value in its lowest bits.

#[derive(Clone, Copy)]
pub struct Grid {
    subspace_dimension: usize,

    pub(super) step: f32,
}

impl Grid {
    /// Returns the grid with the least squared error for random unit vectors of `dimension`.
    #[inline(always)]
    pub fn new(dimension: usize, subspace_dimension: usize) -> Self {
        // The optimal steps of uniform quantizers of a standard normal variable.
        let step = match subspace_dimension {
            1 => 0.3352,
            2 => 0.9957,
            _ => 1.596,
        };
        Self {
            subspace_dimension,

            step: step / (dimension as f32).sqrt(),
        }
    }

    /// Returns the squared error of a random unit vector.
    pub fn get_distortion(self) -> f32 {
        match self.subspace_dimension {
            1 => 0.01154,
            2 => 0.1188,
            _ => 0.3634,
        }
    }
}
