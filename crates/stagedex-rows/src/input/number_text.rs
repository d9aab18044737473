//! The spellings of numbers, and the digits that they have.

use std::sync::LazyLock;

use regex::bytes::Regex;

/// The significant digits that C's `%g`, and so awk and C++, round to.
const PRINTF_DIGIT_COUNT: usize = 6;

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

/// Whether `f64` preserves all digits of the number `text`.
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
    has_digits(format!("{value:e}")) || {
        let precision = digits.clone().count().clamp(1, u8::MAX.into()) - 1;
        has_digits(format!("{value:.precision$e}"))
    }
}
