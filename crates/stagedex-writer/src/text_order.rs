//! The order of `if_greater` in a `string` column.

use std::cmp::Ordering;

use stagedex_index::time_text::parse_standard_instant;

/// Compares two times as times, as a filter does, and two numbers by their values. All other pairs, and
/// two spellings of one number, compare by their bytes.
pub(crate) fn compare_texts(left: &str, right: &str) -> Ordering {
    if left == right {
        return Ordering::Equal;
    }
    if let Some(left) = parse_standard_instant(left)
        && let Some(right) = parse_standard_instant(right)
    {
        return left.cmp(&right);
    }
    let numbers = Number::parse(left).zip(Number::parse(right));
    let order = numbers.map_or(Ordering::Equal, |(left, right)| left.compare_with(&right));
    order.then_with(|| left.cmp(right))
}

/// A decimal number of any length, whose magnitude is `0.DIGITS` times 10 to the `exponent`.
struct Number {
    /// The order of the number and 0.
    sign: Ordering,
    exponent: i64,
    /// Without leading and trailing zeros.
    digits: String,
}

impl Number {
    /// An exponent needs one digit and then a decimal point, or a sign, as in a printed float.
    /// `12e3` may be a hexadecimal id, and `12e-3` or `12.0e3` a clock with a counter.
    fn parse(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (mantissa, exponent) = match unsigned.split_once(['e', 'E']) {
            Some((mantissa, exponent))
                if mantissa.find('.') == Some(1)
                    || (mantissa.len() == 1 && exponent.starts_with(['-', '+'])) =>
            {
                (mantissa, exponent.parse::<i32>().ok()?)
            }
            _ => (unsigned, 0),
        };
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let mut bytes = integer.bytes().chain(fraction.bytes()).peekable();
        if bytes.peek().is_none() || !bytes.all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let all_digits = [integer, fraction].concat();
        let digits = all_digits.trim_start_matches('0');
        Some(Self {
            sign: match (digits.is_empty(), text.starts_with('-')) {
                (true, _) => Ordering::Equal,
                (false, true) => Ordering::Less,
                (false, false) => Ordering::Greater,
            },
            exponent: i64::from(exponent) + digits.len() as i64 - fraction.len() as i64,
            digits: digits.trim_end_matches('0').into(),
        })
    }

    fn compare_with(&self, other: &Self) -> Ordering {
        let magnitude_order = (self.exponent, &self.digits).cmp(&(other.exponent, &other.digits));
        self.sign.cmp(&other.sign).then(match self.sign {
            Ordering::Less => magnitude_order.reverse(),
            Ordering::Equal => Ordering::Equal,
            Ordering::Greater => magnitude_order,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_and_numbers_compare_by_value_and_other_texts_by_bytes() {
        let ascending_series: [&[&str]; 6] = [
            &["1800000000.00e1", "1800000000.00e2", "1800000001.0000"],
            &[
                "2024-01-31",
                "2024-01-31T12:00:00+03:00",
                "2024-01-31T10:00:00Z",
                "2024-01-31 10:00:00.5",
            ],
            &[
                "-1e+30",
                "-10",
                "-9.5",
                "-0.05",
                "0",
                "0.0",
                "1.5E-7",
                ".5",
                "007",
                "7",
                "9.5",
                "10",
                "10.25",
                "900000000000000000000",
                "1e+21",
                "1800000000000000000000",
                "1800000000000000000001",
            ],
            &["0fff", "1000", "1e10", "2000", "9e00", "a000"],
            &[
                "6782451d-0009",
                "6782451e-0001",
                "6782451e-0002",
                "6782451f-0001",
            ],
            &["", "-", ".", "1.10.0", "1.9.0", "e", "v10", "v9"],
        ];
        for texts in ascending_series {
            for (left_index, left) in texts.iter().enumerate() {
                for (right_index, right) in texts.iter().enumerate() {
                    let expected = left_index.cmp(&right_index);
                    assert_eq!(compare_texts(left, right), expected, "{left} and {right}");
                }
            }
        }
        assert!(compare_texts("2024-01-31T12:00:00Z", "2024-01-31 12:00:00").is_eq());
    }
}
