//! The bands of a model's codes.
//!
//! A code divides a residual into bands, which together cover all of its dimensions. That is why the
//! error bounds of a search hold for every row, however unlike the training sample it is.
//!
//! With a projection, the code space is the head (the first principal axes), as many further
//! principal axes, random axes outside both, and random axes outside the head. Without one, it is the
//! model's space. See `journal/vector-format-3.md` for the sizes.

use std::ops::Range;

/// The step of the best uniform quantizer of a standard normal value, and the share of its variance
/// that this keeps, for 1 to 4 bits.
const QUANTIZERS: [(f32, f32); 4] = [
    (1.596, std::f32::consts::FRAC_2_PI),
    (0.9957, 0.8812),
    (0.586, 0.9626),
    (0.3352, 0.9885),
];
/// The number of values in one word of a bit plane.
pub const WORD_VALUE_COUNT: usize = u32::BITS as usize;

/// Consecutive values of the code space, each stored as one of `2^bit_count` levels.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Band {
    pub start: usize,
    pub length: usize,
    pub bit_count: usize,
    /// That of the subspace which the values stand for. If it exceeds `length`, they are a random
    /// sample of that subspace's axes.
    pub dimension: usize,
}

impl Band {
    const EMPTY: Self = Self::new(0, 0, 1, 0);

    const fn new(start: usize, length: usize, bit_count: usize, dimension: usize) -> Self {
        Self {
            start,
            length,
            bit_count,
            dimension,
        }
    }

    #[inline(always)]
    pub fn values(self) -> Range<usize> {
        self.start..self.start + self.length
    }

    #[inline(always)]
    pub fn count_plane_words(self) -> usize {
        self.length.div_ceil(WORD_VALUE_COUNT)
    }

    #[inline(always)]
    pub fn count_words(self) -> usize {
        self.bit_count * self.count_plane_words()
    }

    /// Returns the level that stands for zero.
    #[inline(always)]
    pub fn get_middle_level(self) -> f32 {
        ((1 << self.bit_count) - 1) as f32 / 2.0
    }

    /// Returns the distance between levels, relative to the root mean square of the values.
    #[inline(always)]
    pub fn get_unit_step(self) -> f32 {
        QUANTIZERS[self.bit_count - 1].0
    }

    /// Returns the share of the subspace's variance that the code keeps.
    #[inline(always)]
    pub fn get_kept_share(self) -> f32 {
        QUANTIZERS[self.bit_count - 1].1 * self.length.max(1) as f32 / self.dimension.max(1) as f32
    }

    /// Returns the factor of the centered levels that makes inner products unbiased, for a typical
    /// band of norm 1. A code stores its own factor divided by this, which is about the band's norm.
    #[inline(always)]
    pub fn get_unit_scale(self) -> f32 {
        self.get_unit_step() / (self.get_kept_share() * (self.dimension.max(1) as f32).sqrt())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodeShape {
    /// That of the model's space.
    pub dimension: usize,
    pub is_projected: bool,
}

/// Evaluates `$body` with `$name` bound to `$bands`. If those are laid out as the `$method` of one of
/// `$shapes`, they are constants, so that the compiler unrolls the loops of a kernel.
macro_rules! specialize_bands {
    ($bands:expr, [$($shape:ident),*].$method:ident(), |$name:ident| $body:expr) => {
        match $bands {
            $($name if $crate::shape::have_same_layout($name, $crate::shape::CodeShape::$shape.$method()) => {
                let $name = $crate::shape::CodeShape::$shape.$method();
                $body
            })*
            $name => $body,
        }
    };
}
pub(crate) use specialize_bands;

/// Returns whether the bands differ at most in [`Band::dimension`].
#[inline(always)]
pub fn have_same_layout<const COUNT: usize>(first: [Band; COUNT], second: [Band; COUNT]) -> bool {
    let get_layout = |band: Band| (band.start, band.length, band.bit_count);
    std::iter::zip(first, second).all(|(a, b)| get_layout(a) == get_layout(b))
}

impl CodeShape {
    /// Its codes have the layout of every projected model of 384 to 1,024 dimensions.
    pub const PROJECTED_768: Self = Self {
        dimension: 768,
        is_projected: true,
    };
    pub const UNPROJECTED_64: Self = Self {
        dimension: 64,
        is_projected: false,
    };

    /// Short vectors are never projected.
    pub fn new(padded_dimension: usize, may_project: bool) -> Self {
        Self {
            dimension: padded_dimension,
            is_projected: may_project && padded_dimension > 256,
        }
    }

    /// Returns the number of leading values by which rows are divided into leaves.
    #[inline(always)]
    pub fn get_head_dimension(self) -> usize {
        match self.dimension {
            _ if !self.is_projected => self.dimension,
            ..=1024 => 128,
            _ => 256,
        }
    }

    /// Returns the number of leading values by which rows and queries find their partitions.
    #[inline]
    pub fn get_routing_dimension(self) -> usize {
        self.get_head_dimension() * if self.is_projected { 2 } else { 1 }
    }

    /// Returns the dimension of the code space.
    #[inline]
    pub fn get_code_dimension(self) -> usize {
        self.get_scan_bands()[1]
            .values()
            .end
            .max(self.get_routing_dimension())
    }

    /// Returns the number of partitions that list each row.
    pub fn get_copy_count(self) -> usize {
        if self.is_projected { 2 } else { 1 }
    }

    /// Returns the share of the leaves of its partitions that a search scans.
    pub fn get_leaf_share(self) -> f32 {
        if self.is_projected { 0.125 } else { 0.25 }
    }

    #[inline(always)]
    pub fn get_scan_bands(self) -> [Band; 2] {
        let head = self.get_head_dimension();
        if self.is_projected {
            let start = self.get_rescore_bands()[2].values().end;
            return [
                Band::new(0, head, 1, head),
                Band::new(start, head / 2, 1, self.dimension - head),
            ];
        }
        // Estimates become more accurate as the dimension grows.
        let bit_count = match head {
            ..=32 => 4,
            33..=256 => 2,
            _ => 1,
        };
        [Band::new(0, head, bit_count, head), Band::EMPTY]
    }

    #[inline(always)]
    pub fn get_leaf_bands(self) -> [Band; 2] {
        let head = self.get_scan_bands()[0];
        [
            Band {
                bit_count: (head.bit_count + 1).min(4),
                ..head
            },
            Band::EMPTY,
        ]
    }

    /// The model must have a projection.
    #[inline(always)]
    pub fn get_rescore_bands(self) -> [Band; 3] {
        let head = self.get_head_dimension();
        let tail = self.dimension - 2 * head;
        [
            Band::new(0, head, 3, head),
            Band::new(head, head, 1, head),
            Band::new(2 * head, head.min(tail), 1, tail),
        ]
    }
}
