//! Numbers with a unit, such as `16GB` and `5.5 mm`, from version 4.

use super::normalization::{PART_SEPARATORS, iterate_spellings, remove_separators, strip_symbols};

pub const MAX_UNIT_BYTES: usize = 6;

/// The byte offsets in a run at which its number ends and its unit starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Quantity {
    number_end: u8,
    unit_start: u8,
    /// From version 5, what precedes the run in the same number.
    fraction: Option<Fraction>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fraction {
    /// As in `.5mm`.
    Point,
    /// As in `1/2in`.
    Numerator(u8),
}

impl Quantity {
    /// Returns the quantity that the word `run` is, with or without its attached symbols.
    pub fn parse_word(run: &str) -> Option<Self> {
        let parse_slice = |slice: &str| {
            let digits = slice.trim_start_matches(PART_SEPARATORS);
            digits.starts_with(is_digit).then_some(())?;
            let unit =
                digits.trim_start_matches(|it| is_in_number(it) || PART_SEPARATORS.contains(&it));
            let offset = u8::try_from(find_offset(run, unit)).ok()?;
            is_unit(&remove_separators(unit)).then_some(Self {
                number_end: offset,
                unit_start: offset,
                fraction: None,
            })
        };
        parse_slice(run).or_else(|| {
            (!run.is_ascii() && run.contains(PART_SEPARATORS)).then_some(())?;
            parse_slice(strip_symbols(run)?)
        })
    }

    /// Returns the run and the quantity that two consecutive words of `text` form.
    pub fn parse_words<'a>(text: &'a str, [left, right]: [&str; 2]) -> Option<(&'a str, Self)> {
        let is_quantity = find_gap(text, [left, right]).is_some_and(is_compound_gap)
            && iterate_spellings(left).any(|it| is_number(&it))
            && iterate_spellings(right).any(|it| is_unit(&it));
        let run = is_quantity.then(|| join_slices(text, [left, right]))?;
        let quantity = Self {
            number_end: left.len().try_into().ok()?,
            unit_start: (run.len() - right.len()).try_into().ok()?,
            fraction: None,
        };
        Some((run, quantity))
    }

    /// Records whether the number of `run`, a slice of `text`, is the end of a fraction.
    pub fn with_fraction(self, text: &str, run: &str) -> Self {
        let before = &text[..find_offset(text, run)];
        let [number, unit] = self.split_run(run).map(remove_separators);
        let fraction = match before.strip_suffix('.') {
            Some(rest) => (!rest.ends_with(|it: char| ".)]".contains(it) || it.is_alphanumeric()))
                .then_some(Fraction::Point),
            None => parse_numerator(before, &number, &unit).map(Fraction::Numerator),
        };
        Self { fraction, ..self }
    }

    /// Returns the start of the term that has both the number and the unit.
    pub fn format_prefix(self) -> String {
        match self.fraction {
            None => String::new(),
            Some(Fraction::Point) => "0.".into(),
            Some(Fraction::Numerator(numerator)) => format!("{numerator}/"),
        }
    }

    /// Returns the number and the unit.
    pub fn split_run(self, run: &str) -> [&str; 2] {
        [
            &run[..self.number_end.into()],
            &run[self.unit_start.into()..],
        ]
    }

    pub fn is_one_word(self) -> bool {
        self.number_end == self.unit_start
    }
}

/// Returns the numerator at the end of `before`, if it forms a common fraction with `denominator`. A slash
/// also separates quantities, as in `13/16A`, `3/32GB` and `1/2/3m`.
fn parse_numerator(before: &str, denominator: &str, unit: &str) -> Option<u8> {
    let before = before.strip_suffix(['/', '\u{2044}'])?;
    let rest = before.trim_end_matches(is_digit);
    let (numerator, denominator): (u8, u8) = (
        before[rest.len()..].parse().ok()?,
        denominator.parse().ok()?,
    );
    let is_reduced = denominator == 3 || denominator.is_power_of_two() && numerator % 2 == 1;
    let is_fraction = is_reduced && (1..denominator).contains(&numerator);
    let is_continued = rest.ends_with(|it: char| it == '/' || it.is_alphanumeric())
        || rest
            .strip_suffix(is_decimal_separator)
            .is_some_and(|it| it.ends_with(is_digit));
    (is_fraction && !is_continued && is_fractional_unit(unit)).then_some(numerator)
}

/// Returns the byte offset of `slice` in `text`.
pub fn find_offset(text: &str, slice: &str) -> usize {
    slice.as_ptr().addr() - text.as_ptr().addr()
}

/// Returns `text` from the start of its slice `left` to the end of its slice `right`.
pub fn join_slices<'a>(text: &'a str, [left, right]: [&str; 2]) -> &'a str {
    &text[find_offset(text, left)..find_offset(text, right) + right.len()]
}

/// Returns the character between two slices of normalized `text`, if there is exactly one.
pub fn find_gap(text: &str, [left, right]: [&str; 2]) -> Option<char> {
    let gap = &text[find_offset(text, left) + left.len()..find_offset(text, right)];
    let mut characters = gap.trim_matches(PART_SEPARATORS).chars();
    characters.next().filter(|_| characters.next().is_none())
}

pub fn is_hyphen(character: char) -> bool {
    matches!(character, '-' | '\u{2010}')
}

/// Whether `character` may stand between a number and its unit.
pub fn is_compound_gap(character: char) -> bool {
    character == ' ' || is_hyphen(character)
}

/// Whether `character` continues a word if it is between two digits.
pub fn is_decimal_separator(character: char) -> bool {
    matches!(character, '.' | ',')
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

pub fn is_in_number(character: char) -> bool {
    is_digit(character) || is_decimal_separator(character)
}

pub fn is_number(word: &str) -> bool {
    word.starts_with(is_digit) && word.chars().all(is_in_number)
}

/// Whether sizes in the unit `word` are commonly written as fractions.
#[rustfmt::skip]
fn is_fractional_unit(word: &str) -> bool {
    matches!(
        word,
        "in" | "inch" | "inches" | "ft" | "yd" | "l" | "qt" | "gal" | "oz" | "lb" | "lbs" | "kg"
            | "hp"
    )
}

/// `word` is normalized. Any change of these lists is a new tokenizer version.
#[rustfmt::skip]
pub fn is_unit(word: &str) -> bool {
    matches!(
        word,
        "nm" | "μm" | "mm" | "cm" | "dm" | "m" | "km" | "in" | "inch" | "inches" | "ft" | "yd"
            | "mm2" | "cm2" | "m2" | "ft2" | "cm3" | "m3"
            | "ml" | "cl" | "dl" | "l" | "cc" | "qt" | "gal"
            | "μg" | "mcg" | "mg" | "g" | "kg" | "t" | "oz" | "lb" | "lbs"
            | "bit" | "kb" | "mb" | "gb" | "tb" | "pb" | "kib" | "mib" | "gib" | "tib"
            | "kbps" | "mbps" | "gbps" | "hz" | "khz" | "mhz" | "ghz" | "rpm" | "fps"
            | "mv" | "v" | "kv" | "ma" | "a" | "mah" | "ah" | "mw" | "w" | "kw" | "wh" | "kwh"
            | "hp" | "btu" | "ω" | "ohm" | "μf" | "uf" | "db" | "lm" | "k" | "bar" | "psi"
            | "ms" | "min" | "h" | "hr" | "p" | "px" | "mp" | "dpi" | "pc" | "pcs" | "pk" | "pack"
            | "мм" | "см" | "м" | "км" | "мл" | "л" | "мг" | "г" | "кг" | "кб" | "мб" | "гб" | "тб"
            | "гц" | "мгц" | "ггц" | "в" | "вт" | "квт" | "мач" | "шт"
    )
}
