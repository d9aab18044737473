//! Plain arrays, which the compiler vectorizes for the target's baseline instruction set.

use std::array::from_fn;

use bytemuck::cast;

use super::{LANE_COUNT, Lanes, Simd};

type Integers = [i32; LANE_COUNT];

/// Implements methods of [`Simd`] from an expression for one lane.
macro_rules! implement_by_lane {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $output:ty = |$lane:ident| $result:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, $($argument: $type),*) -> $output {
            from_fn(|$lane| $result)
        }
    )*};
}

#[derive(Clone, Copy, Debug)]
pub struct Portable;

impl Simd for Portable {
    type Floats = Lanes;
    type Integers = Integers;

    const HAS_BYTE_DOT: bool = false;

    implement_by_lane! {
        fn add(a: Lanes, b: Lanes) -> Lanes = |i| a[i] + b[i];
        fn subtract(a: Lanes, b: Lanes) -> Lanes = |i| a[i] - b[i];
        fn multiply(a: Lanes, b: Lanes) -> Lanes = |i| a[i] * b[i];
        fn multiply_add(a: Lanes, b: Lanes, c: Lanes) -> Lanes = |i| a[i] * b[i] + c[i];
        fn minimum(a: Lanes, b: Lanes) -> Lanes = |i| if a[i] < b[i] { a[i] } else { b[i] };
        fn maximum(a: Lanes, b: Lanes) -> Lanes = |i| if a[i] > b[i] { a[i] } else { b[i] };
        fn square_root(a: Lanes) -> Lanes = |i| a[i].sqrt();
        fn spread_words(words: [i32; 2]) -> Integers = |i| (words[i / 8] as u32 >> (i % 8)) as i32;
        fn absolute(a: Lanes) -> Lanes = |i| a[i].abs();
        fn select_less(a: Lanes, b: Lanes, if_less: Lanes, otherwise: Lanes) -> Lanes =
            |i| if a[i] < b[i] { if_less[i] } else { otherwise[i] };
        fn add_integers(a: Integers, b: Integers) -> Integers = |i| a[i].wrapping_add(b[i]);
        fn subtract_integers(a: Integers, b: Integers) -> Integers = |i| a[i].wrapping_sub(b[i]);
        fn and_integers(a: Integers, b: Integers) -> Integers = |i| a[i] & b[i];
        fn shift_left(a: Integers, bit_count: i32) -> Integers = |i| a[i] << bit_count;
        fn shift_right(a: Integers, bit_count: i32) -> Integers =
            |i| (a[i] as u32 >> bit_count) as i32;
        fn shift_right_signed(a: Integers, bit_count: i32) -> Integers = |i| a[i] >> bit_count;
        fn convert_to_floats(a: Integers) -> Lanes = |i| a[i] as f32;
        fn round_to_bytes(a: Lanes) -> [i8; LANE_COUNT] = |i| a[i].round_ties_even() as i8;
        fn widen_bytes(bytes: [i8; LANE_COUNT]) -> Lanes = |i| f32::from(bytes[i]);
        fn dot_bytes(sums: Integers, unsigned: Integers, signed: Integers) -> Integers = |i| {
            let pairs = unsigned[i].to_le_bytes().into_iter().zip(signed[i].to_le_bytes());
            sums[i] + pairs.map(|(a, b)| i32::from(a) * i32::from(b as i8)).sum::<i32>()
        };
        fn sum_halves(a: Integers) -> Integers = |i| (a[i] >> 16) + i32::from(a[i] as i16);
        fn look_up_bytes(table: [i8; 16], indexes: Integers) -> Integers =
            |i| cast(indexes[i].to_le_bytes().map(|index| table[usize::from(index & 15)]));
    }

    #[inline(always)]
    fn dot_byte_pairs(self, sums: Integers, unsigned: Integers, signed: Integers) -> Integers {
        let [sums, unsigned, signed] =
            [sums, unsigned, signed].map(cast::<_, [i16; 2 * LANE_COUNT]>);
        cast::<[i16; 2 * LANE_COUNT], _>(from_fn(|i| {
            let low = (unsigned[i] & 255) * i16::from(signed[i] as i8);
            let high = (unsigned[i] >> 8 & 255) * (signed[i] >> 8);
            sums[i].wrapping_add(low + high)
        }))
    }

    #[inline(always)]
    fn compare_less(self, a: Lanes, b: Lanes) -> u16 {
        (0..LANE_COUNT).map(|i| u16::from(a[i] < b[i]) << i).sum()
    }

    #[inline(always)]
    fn swap_lanes<const STRIDE: usize>(self, a: Lanes) -> Lanes {
        from_fn(|i| a[i ^ STRIDE])
    }
}
