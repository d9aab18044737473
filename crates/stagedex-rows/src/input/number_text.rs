//! The spellings of numbers, and the digits that they have.

use std::sync::LazyLock;

use bigdecimal::BigDecimal;
use regex::bytes::Regex;

/// The significant digits that C's `%g`, and so awk and C++, round to.
const PRINTF_DIGIT_COUNT: usize = 6;

/// The decimal places that pandas gives a float in JSON by default. Amounts of money have fewer.
const PRINTED_FLOAT_SCALE: i64 = 10;

/// Whether `text` is a JSON number, or one like `.5` or `5.`, which databases write.
pub(super) fn is_number(text: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"(?-u)^-?(?:(?:0|[1-9]\d*)(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d{1,3})?$";
        Regex::new(pattern).expect("the pattern is valid")
    });
    PATTERN.is_match(text.as_bytes())
}

/// Whether the number `text` has a point or an exponent.
pub(super) fn is_float(text: &str) -> bool {
    text.bytes().any(|byte| matches!(byte, b'.' | b'e' | b'E'))
}

/// Whether the number `text` is also hexadecimal, like `12e3`. Programs write `1.2e4` or `1e+04`.
pub(super) fn may_be_code(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_hexdigit()) && is_float(text)
}

/// Whether `text` is an integer whose last digits a spreadsheet (`4.00638E+12`) or `%g` may have
/// rounded away. R and Java write exact integers as `1e+05` and `1.5E7`.
pub(super) fn may_be_rounded_integer(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once('+').filter(|_| is_number(text)) else {
        return false;
    };
    let fraction = mantissa.split_once('.').map_or(0, |(_, it)| it.len() - 1);
    exponent.parse().is_ok_and(|it: usize| it > fraction)
        && (mantissa.ends_with('E') || fraction + 1 >= PRINTF_DIGIT_COUNT)
}

/// Iterates over the digits of the number `text`, without leading and trailing zeros.
pub(super) fn list_significant_digits(text: &str) -> impl Iterator<Item = u8> + Clone {
    let length = text.bytes().position(|byte| matches!(byte, b'e' | b'E'));
    let mantissa = &text[..length.unwrap_or(text.len())];
    let digits = mantissa.trim_matches(['-', '+', '.', '0']).bytes();
    digits.filter(u8::is_ascii_digit)
}

/// Whether `f64` preserves all digits of the number `text`, or `text` is a printed `f64`.
pub(super) fn keeps_float_digits(text: &str) -> bool {
    if text.len() <= f64::DIGITS as usize && !text.contains(['e', 'E']) {
        return true;
    }
    let Some(value) = text.parse().ok().filter(|it: &f64| it.is_finite()) else {
        return false;
    };
    // Most programs write the shortest digits, and `serde_json` finds them fastest.
    let mut buffer = [0; 32];
    let mut shortest = std::io::Cursor::new(&mut buffer[..]);
    if serde_json::to_writer(&mut shortest, &value).is_ok()
        && shortest.get_ref()[..shortest.position() as usize] == *text.as_bytes()
    {
        return true;
    }
    let digits = list_significant_digits(text);
    let has_digits = |other: String| list_significant_digits(&other).eq(digits.clone());
    has_digits(format!("{value:e}"))
        || u8::try_from(digits.clone().count()).is_ok_and(|digit_count| {
            let precision = usize::from(digit_count.saturating_sub(1));
            has_digits(format!("{value:.precision$e}")) || is_faithful_rounding(text, value)
        })
}

/// Whether `text` is `value` rounded up or down at its last digit, in a notation of floats. pandas
/// and Java before 19 do not always round to the nearest digit.
fn is_faithful_rounding(text: &str, value: f64) -> bool {
    if !value.is_normal() {
        return false;
    }
    let (Ok(written), Ok(exact)) = (text.parse::<BigDecimal>(), BigDecimal::try_from(value)) else {
        return false;
    };
    let scale = written.normalized().fractional_digit_count();
    (scale >= PRINTED_FLOAT_SCALE || text.contains(['e', 'E']))
        && (written - exact).abs() < BigDecimal::new(1.into(), scale)
}
