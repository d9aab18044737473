//! AVX2 with FMA: two registers hold the sixteen lanes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::Simd;

type Floats = [__m256; 2];
type Integers = [__m256i; 2];

/// Evaluates `$result` for the low and for the high register of each `$operand`.
macro_rules! map_halves {
    ($($operand:ident),* => $result:expr) => {
        [{ $(let $operand = $operand[0];)* $result }, { $(let $operand = $operand[1];)* $result }]
    };
}

#[derive(Clone, Copy, Debug)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("popcnt");
        is_supported.then_some(Self(()))
    }
}

impl Simd for Avx2 {
    type Floats = Floats;
    type Integers = Integers;

    const HAS_BYTE_DOT: bool = false;

    implement_with_unsafe_intrinsics! {
        fn splat(value: f32) -> Floats { [_mm256_set1_ps(value); 2] }
        fn splat_integer(value: i32) -> Integers { [_mm256_set1_epi32(value); 2] }
        fn add(a: Floats, b: Floats) -> Floats { map_halves!(a, b => _mm256_add_ps(a, b)) }
        fn subtract(a: Floats, b: Floats) -> Floats { map_halves!(a, b => _mm256_sub_ps(a, b)) }
        fn multiply(a: Floats, b: Floats) -> Floats { map_halves!(a, b => _mm256_mul_ps(a, b)) }
        fn multiply_add(a: Floats, b: Floats, c: Floats) -> Floats {
            map_halves!(a, b, c => _mm256_fmadd_ps(a, b, c))
        }
        fn minimum(a: Floats, b: Floats) -> Floats { map_halves!(a, b => _mm256_min_ps(a, b)) }
        fn maximum(a: Floats, b: Floats) -> Floats { map_halves!(a, b => _mm256_max_ps(a, b)) }
        fn square_root(a: Floats) -> Floats { map_halves!(a => _mm256_sqrt_ps(a)) }
        fn spread_words(words: [i32; 2]) -> Integers {
            map_halves!(words => _mm256_srlv_epi32(_mm256_set1_epi32(words), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7)))
        }
        fn absolute(a: Floats) -> Floats {
            map_halves!(a => _mm256_andnot_ps(_mm256_set1_ps(-0.0), a))
        }
        fn select_less(a: Floats, b: Floats, if_less: Floats, otherwise: Floats) -> Floats {
            map_halves!(a, b, if_less, otherwise =>
                _mm256_blendv_ps(otherwise, if_less, _mm256_cmp_ps::<_CMP_LT_OQ>(a, b)))
        }
        fn compare_less(a: Floats, b: Floats) -> u16 {
            let bits = map_halves!(a, b => _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LT_OQ>(a, b)));
            (bits[0] | bits[1] << 8) as u16
        }
        fn swap_lanes<const STRIDE: usize>(a: Floats) -> Floats {
            match STRIDE {
                1 => map_halves!(a => _mm256_permute_ps::<0b10_11_00_01>(a)),
                2 => map_halves!(a => _mm256_permute_ps::<0b01_00_11_10>(a)),
                4 => map_halves!(a => _mm256_permute2f128_ps::<1>(a, a)),
                _ => [a[1], a[0]],
            }
        }
        fn add_integers(a: Integers, b: Integers) -> Integers {
            map_halves!(a, b => _mm256_add_epi32(a, b))
        }
        fn subtract_integers(a: Integers, b: Integers) -> Integers {
            map_halves!(a, b => _mm256_sub_epi32(a, b))
        }
        fn and_integers(a: Integers, b: Integers) -> Integers {
            map_halves!(a, b => _mm256_and_si256(a, b))
        }
        fn shift_left(a: Integers, bit_count: i32) -> Integers {
            map_halves!(a => _mm256_sllv_epi32(a, _mm256_set1_epi32(bit_count)))
        }
        fn shift_right(a: Integers, bit_count: i32) -> Integers {
            map_halves!(a => _mm256_srlv_epi32(a, _mm256_set1_epi32(bit_count)))
        }
        fn shift_right_signed(a: Integers, bit_count: i32) -> Integers {
            map_halves!(a => _mm256_srav_epi32(a, _mm256_set1_epi32(bit_count)))
        }
        fn convert_to_floats(a: Integers) -> Floats { map_halves!(a => _mm256_cvtepi32_ps(a)) }
        fn round_to_bytes(a: Floats) -> [i8; 16] {
            let integers = map_halves!(a => _mm256_cvtps_epi32(a));
            let words = _mm256_packs_epi32(integers[0], integers[1]);
            let bytes = _mm_packs_epi16(_mm256_castsi256_si128(words), _mm256_extracti128_si256::<1>(words));
            cast(_mm_shuffle_epi32::<0b11_01_10_00>(bytes))
        }
        fn widen_bytes(bytes: [i8; 16]) -> Floats {
            let halves: [i64; 2] = cast(bytes);
            map_halves!(halves => _mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_cvtsi64_si128(halves))))
        }
        fn dot_bytes(sums: Integers, unsigned: Integers, signed: Integers) -> Integers {
            let pairs = map_halves!(unsigned, signed => _mm256_maddubs_epi16(unsigned, signed));
            map_halves!(sums, pairs =>
                _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1))))
        }
        fn dot_byte_pairs(sums: Integers, unsigned: Integers, signed: Integers) -> Integers {
            map_halves!(sums, unsigned, signed =>
                _mm256_add_epi16(sums, _mm256_maddubs_epi16(unsigned, signed)))
        }
        fn sum_halves(a: Integers) -> Integers {
            map_halves!(a => _mm256_madd_epi16(a, _mm256_set1_epi16(1)))
        }
        fn look_up_bytes(table: [i8; 16], indexes: Integers) -> Integers {
            let table = _mm256_broadcastsi128_si256(cast(table));
            map_halves!(indexes => _mm256_shuffle_epi8(table, indexes))
        }
    }
}
