//! AVX-512 with VNNI: one register holds all sixteen lanes.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::Simd;

#[derive(Clone, Copy, Debug)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vnni")
            && is_x86_feature_detected!("popcnt");
        is_supported.then_some(Self(()))
    }
}

impl Simd for Avx512 {
    type Floats = __m512;
    type Integers = __m512i;

    const HAS_BYTE_DOT: bool = true;

    implement_with_unsafe_intrinsics! {
        fn splat(value: f32) -> __m512 { _mm512_set1_ps(value) }
        fn splat_integer(value: i32) -> __m512i { _mm512_set1_epi32(value) }
        fn add(a: __m512, b: __m512) -> __m512 { _mm512_add_ps(a, b) }
        fn subtract(a: __m512, b: __m512) -> __m512 { _mm512_sub_ps(a, b) }
        fn multiply(a: __m512, b: __m512) -> __m512 { _mm512_mul_ps(a, b) }
        fn multiply_add(a: __m512, b: __m512, c: __m512) -> __m512 { _mm512_fmadd_ps(a, b, c) }
        fn minimum(a: __m512, b: __m512) -> __m512 { _mm512_min_ps(a, b) }
        fn maximum(a: __m512, b: __m512) -> __m512 { _mm512_max_ps(a, b) }
        fn square_root(a: __m512) -> __m512 { _mm512_sqrt_ps(a) }
        fn spread_words(words: [i32; 2]) -> __m512i {
            let words = _mm512_mask_set1_epi32(_mm512_set1_epi32(words[0]), 0xFF00, words[1]);
            _mm512_srlv_epi32(words, _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4, 5, 6, 7))
        }
        fn absolute(a: __m512) -> __m512 { _mm512_abs_ps(a) }
        fn select_less(a: __m512, b: __m512, if_less: __m512, otherwise: __m512) -> __m512 {
            _mm512_mask_blend_ps(_mm512_cmp_ps_mask::<_CMP_LT_OQ>(a, b), otherwise, if_less)
        }
        fn compare_less(a: __m512, b: __m512) -> u16 { _mm512_cmp_ps_mask::<_CMP_LT_OQ>(a, b) }
        fn swap_lanes<const STRIDE: usize>(a: __m512) -> __m512 {
            match STRIDE {
                1 => _mm512_permute_ps::<0b10_11_00_01>(a),
                2 => _mm512_permute_ps::<0b01_00_11_10>(a),
                4 => _mm512_shuffle_f32x4::<0b10_11_00_01>(a, a),
                _ => _mm512_shuffle_f32x4::<0b01_00_11_10>(a, a),
            }
        }
        fn add_integers(a: __m512i, b: __m512i) -> __m512i { _mm512_add_epi32(a, b) }
        fn subtract_integers(a: __m512i, b: __m512i) -> __m512i { _mm512_sub_epi32(a, b) }
        fn and_integers(a: __m512i, b: __m512i) -> __m512i { _mm512_and_si512(a, b) }
        fn shift_left(a: __m512i, bit_count: i32) -> __m512i {
            _mm512_sllv_epi32(a, _mm512_set1_epi32(bit_count))
        }
        fn shift_right(a: __m512i, bit_count: i32) -> __m512i {
            _mm512_srlv_epi32(a, _mm512_set1_epi32(bit_count))
        }
        fn shift_right_signed(a: __m512i, bit_count: i32) -> __m512i {
            _mm512_srav_epi32(a, _mm512_set1_epi32(bit_count))
        }
        fn convert_to_floats(a: __m512i) -> __m512 { _mm512_cvtepi32_ps(a) }
        fn round_to_bytes(a: __m512) -> [i8; 16] {
            cast(_mm512_cvtsepi32_epi8(_mm512_cvtps_epi32(a)))
        }
        fn widen_bytes(bytes: [i8; 16]) -> __m512 {
            _mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(cast(bytes)))
        }
        fn dot_bytes(sums: __m512i, unsigned: __m512i, signed: __m512i) -> __m512i {
            _mm512_dpbusd_epi32(sums, unsigned, signed)
        }
        fn dot_byte_pairs(sums: __m512i, unsigned: __m512i, signed: __m512i) -> __m512i {
            _mm512_add_epi16(sums, _mm512_maddubs_epi16(unsigned, signed))
        }
        fn sum_halves(a: __m512i) -> __m512i { _mm512_madd_epi16(a, _mm512_set1_epi16(1)) }
        fn look_up_bytes(table: [i8; 16], indexes: __m512i) -> __m512i {
            _mm512_shuffle_epi8(_mm512_broadcast_i32x4(cast(table)), indexes)
        }
    }
}
