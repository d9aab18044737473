//! Sixteen-lane operations for three instruction sets, and their selection at run time.
//!
//! A kernel is written once against [`Simd`], and [`define_kernel`] compiles it for each
//! instruction set. Everything that a kernel calls must be `#[inline(always)]`, and it must not
//! put vector operations in a closure, because code that is not inlined loses the target features.

use std::sync::LazyLock;

use bytemuck::Pod;
use stagedex_core::{prefetch_offset, prefetch_value};

/// Implements methods of [`Simd`] whose bodies call intrinsics.
#[cfg(target_arch = "x86_64")]
macro_rules! implement_with_unsafe_intrinsics {
    ($(fn $name:ident$(<const $constant:ident: usize>)?($($argument:ident: $type:ty),*) -> $output:ty $body:block)*) => {$(
        #[inline(always)]
        fn $name$(<const $constant: usize>)?(self, $($argument: $type),*) -> $output {
            // SAFETY: a value of `Self` is created only after its features were detected.
            unsafe { $body }
        }
    )*};
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

pub const LANE_COUNT: usize = 16;

/// Adding and then subtracting this rounds a small `f32` to an integer.
pub const ROUNDING_OFFSET: f32 = 1.5 * (1 << 23) as f32;

pub type Lanes = [f32; LANE_COUNT];

/// Splits `values`, whose length must be a multiple of [`LANE_COUNT`], into vectors.
#[inline(always)]
pub fn as_lanes<T>(values: &[T]) -> &[[T; LANE_COUNT]] {
    values.as_chunks().0
}

#[inline(always)]
pub fn as_lanes_mut<T>(values: &mut [T]) -> &mut [[T; LANE_COUNT]] {
    values.as_chunks_mut().0
}

/// Proof that the processor has an instruction set, and the operations of that set.
///
/// Loads and stores are `bytemuck::cast` from and to arrays.
pub trait Simd: Copy {
    type Floats: Pod;
    type Integers: Pod;

    /// Whether [`Self::dot_bytes`] is one instruction. Otherwise it multiplies twice, and
    /// [`Self::dot_byte_pairs`] is faster.
    const HAS_BYTE_DOT: bool;

    fn add(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn subtract(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn multiply(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// Returns `a * b + c`.
    fn multiply_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;
    /// Returns `a` where `a < b` and `b` elsewhere.
    fn minimum(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// Returns `a` where `a > b` and `b` elsewhere.
    fn maximum(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn absolute(self, a: Self::Floats) -> Self::Floats;
    fn square_root(self, a: Self::Floats) -> Self::Floats;
    /// Returns `words[i / 8] >> (i % 8)` in each lane `i`.
    fn spread_words(self, words: [i32; 2]) -> Self::Integers;
    /// Returns `if_less` where `a < b` and `otherwise` elsewhere.
    fn select_less(
        self,
        a: Self::Floats,
        b: Self::Floats,
        if_less: Self::Floats,
        otherwise: Self::Floats,
    ) -> Self::Floats;
    /// Returns one bit for each lane, set where `a < b`.
    fn compare_less(self, a: Self::Floats, b: Self::Floats) -> u16;
    /// Exchanges each lane `i` with lane `i ^ STRIDE`, for a `STRIDE` of 1, 2, 4 or 8.
    fn swap_lanes<const STRIDE: usize>(self, a: Self::Floats) -> Self::Floats;

    fn add_integers(self, a: Self::Integers, b: Self::Integers) -> Self::Integers;
    fn subtract_integers(self, a: Self::Integers, b: Self::Integers) -> Self::Integers;
    fn and_integers(self, a: Self::Integers, b: Self::Integers) -> Self::Integers;
    fn shift_left(self, a: Self::Integers, bit_count: i32) -> Self::Integers;
    /// Shifts in zeros.
    fn shift_right(self, a: Self::Integers, bit_count: i32) -> Self::Integers;
    /// Shifts in the sign.
    fn shift_right_signed(self, a: Self::Integers, bit_count: i32) -> Self::Integers;
    fn convert_to_floats(self, a: Self::Integers) -> Self::Floats;
    /// Rounds to the nearest integer and saturates to the range of `i8`.
    fn round_to_bytes(self, a: Self::Floats) -> [i8; LANE_COUNT];
    fn widen_bytes(self, bytes: [i8; LANE_COUNT]) -> Self::Floats;
    /// Adds to each lane of `sums` the products of its four bytes in `unsigned` and in `signed`.
    /// The signed bytes must be in `-63..=63`, so that AVX2's 16-bit sums cannot saturate.
    fn dot_bytes(
        self,
        sums: Self::Integers,
        unsigned: Self::Integers,
        signed: Self::Integers,
    ) -> Self::Integers;
    /// Like [`Self::dot_bytes`], but each lane of `sums` is two wrapping 16-bit sums, each of which
    /// takes the products of its own two bytes.
    fn dot_byte_pairs(
        self,
        sums: Self::Integers,
        unsigned: Self::Integers,
        signed: Self::Integers,
    ) -> Self::Integers;
    /// Adds the two signed 16-bit halves of each lane.
    fn sum_halves(self, a: Self::Integers) -> Self::Integers;
    /// Replaces each byte of `indexes`, which must be below 16, with that entry of `table`.
    fn look_up_bytes(self, table: [i8; 16], indexes: Self::Integers) -> Self::Integers;

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Floats {
        bytemuck::cast([value; LANE_COUNT])
    }

    #[inline(always)]
    fn splat_integer(self, value: i32) -> Self::Integers {
        bytemuck::cast([value; LANE_COUNT])
    }

    #[inline(always)]
    fn reduce_sum(self, a: Self::Floats) -> f32 {
        reduce_lanes!(self.add(a))
    }

    #[inline(always)]
    fn reduce_minimum(self, a: Self::Floats) -> f32 {
        reduce_lanes!(self.minimum(a))
    }

    #[inline(always)]
    fn reduce_maximum(self, a: Self::Floats) -> f32 {
        reduce_lanes!(self.maximum(a))
    }
}

macro_rules! reduce_lanes {
    ($simd:ident.$operation:ident($lanes:ident)) => {{
        let lanes = $simd.$operation($lanes, $simd.swap_lanes::<8>($lanes));
        let lanes = $simd.$operation(lanes, $simd.swap_lanes::<4>(lanes));
        let lanes = $simd.$operation(lanes, $simd.swap_lanes::<2>(lanes));
        let lanes = $simd.$operation(lanes, $simd.swap_lanes::<1>(lanes));
        bytemuck::cast::<_, Lanes>(lanes)[0]
    }};
}
use reduce_lanes;

/// An instruction set of this processor. Every kernel is a method of this type.
#[derive(Clone, Copy, Debug)]
pub enum Kernels {
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    Portable(portable::Portable),
}

impl Kernels {
    /// Returns the fastest instruction set.
    pub fn detect() -> Self {
        static FASTEST: LazyLock<Kernels> = LazyLock::new(|| Kernels::list_supported()[0]);
        *FASTEST
    }

    /// Returns the supported instruction sets, fastest first.
    pub fn list_supported() -> Vec<Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            avx512::Avx512::detect().map(Self::Avx512),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect().map(Self::Avx2),
            Some(Self::Portable(portable::Portable)),
        ];
        candidates.into_iter().flatten().collect()
    }
}

/// Defines a method of [`Kernels`]. In the body, the first parameter is a value of a type
/// `S: Simd`.
macro_rules! define_kernel {
    ($(#[$attribute:meta])* fn $name:ident($simd:ident, $($argument:ident: $type:ty),* $(,)?) $(-> $output:ty)? $body:block) => {
        impl $crate::simd::Kernels {
            $(#[$attribute])*
            #[inline]
            pub fn $name(self, $($argument: $type),*) $(-> $output)? {
                #[inline(always)]
                fn run<S: $crate::simd::Simd>($simd: S, $($argument: $type),*) $(-> $output)? $body

                #[cfg(target_arch = "x86_64")]
                #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,popcnt")]
                fn run_avx512(simd: impl $crate::simd::Simd, $($argument: $type),*) $(-> $output)? {
                    run(simd, $($argument),*)
                }

                #[cfg(target_arch = "x86_64")]
                #[target_feature(enable = "avx2,fma,popcnt")]
                fn run_avx2(simd: impl $crate::simd::Simd, $($argument: $type),*) $(-> $output)? {
                    run(simd, $($argument),*)
                }

                match self {
                    #[cfg(target_arch = "x86_64")]
                    // SAFETY: `simd` is created only after these features were detected.
                    Self::Avx512(simd) => unsafe { run_avx512(simd, $($argument),*) },
                    #[cfg(target_arch = "x86_64")]
                    // SAFETY: `simd` is created only after these features were detected.
                    Self::Avx2(simd) => unsafe { run_avx2(simd, $($argument),*) },
                    Self::Portable(simd) => run(simd, $($argument),*),
                }
            }
        }
    };
}
pub(crate) use define_kernel;

/// Starts loading `values` into the processor's cache.
#[inline(always)]
pub fn prefetch<T: Pod>(values: &[T]) {
    let (bytes, mut offset) = (bytemuck::cast_slice::<T, u8>(values), 0);
    while offset < bytes.len() {
        prefetch_offset(bytes, offset);
        offset += 64;
    }
}

/// Like [`prefetch`], for bytes that may start anywhere in a cache line and so reach one more.
#[inline(always)]
pub fn prefetch_unaligned(bytes: &[u8]) {
    prefetch(bytes);
    if let Some(last) = bytes.last() {
        prefetch_value(last);
    }
}
