//! The digits that floats, decimals and units of time hold.

use arrow_schema::{DataType, TimeUnit};
use bigdecimal::{BigDecimal, Zero};

/// Bounds the work of decimal arithmetic. No decimal type has more than 76 digits.
const MAX_DECIMAL_BYTES: usize = 400;

pub(crate) fn is_64_bit_integer(float: f64) -> bool {
    float.fract() == 0.0 && float.abs() <= u64::MAX as f64
}

/// Whether `rounded`, a narrower float, has every decimal digit of `original`, as the `f32` nearest
/// to 0.1 does. An integer of up to 64 bits must be equal.
pub(super) fn keeps_digits(original: f64, rounded: f64) -> bool {
    if original == rounded || original.is_nan() {
        return true;
    }
    if is_64_bit_integer(original) {
        return false;
    }
    let shortest = format!("{original:e}");
    let mantissa = shortest.bytes().take_while(|&byte| byte != b'e');
    let precision = mantissa
        .filter(u8::is_ascii_digit)
        .count()
        .saturating_sub(1);
    // The shortest text of a power of two is not always the nearest one of its length.
    format!("{rounded:.precision$e}") == shortest || format!("{:e}", rounded as f32) == shortest
}

/// Returns the decimal logarithm of the nanoseconds in `unit`.
pub(super) fn count_nanosecond_digits(unit: TimeUnit) -> u32 {
    match unit {
        TimeUnit::Second => 9,
        TimeUnit::Millisecond => 6,
        TimeUnit::Microsecond => 3,
        TimeUnit::Nanosecond => 0,
    }
}

pub(super) fn get_decimal_scale(data_type: &DataType) -> Option<i8> {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256};
    match data_type {
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => {
            Some(*scale)
        }
        _ => None,
    }
}

/// Returns `None` unless `text` is a number without more than `scale` fractional digits.
pub(super) fn parse_decimal(text: &str, scale: i8) -> Option<BigDecimal> {
    if text.len() > MAX_DECIMAL_BYTES {
        return None;
    }
    let number = text.trim().parse::<BigDecimal>().ok()?.normalized();
    (number.is_zero() || number.fractional_digit_count() <= scale.into()).then_some(number)
}
