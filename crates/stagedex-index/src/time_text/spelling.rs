//! Rewrites the spellings in which databases export timestamps to those that Arrow parses.

use std::borrow::Cow;

use arrow_array::timezone::Tz;
use jiff::SignedDuration;
use jiff::civil::DateTime;

/// Whether `text` equals `template`, in which each `0` stands for any digit.
fn matches_template(text: &str, template: &str) -> bool {
    let matches_byte = |(byte, expected): (u8, u8)| match expected {
        b'0' => byte.is_ascii_digit(),
        _ => byte == expected,
    };
    text.len() == template.len() && text.bytes().zip(template.bytes()).all(matches_byte)
}

/// Returns what follows the time of day in a timestamp.
pub fn get_zone(text: &str) -> &str {
    // A year with a sign may have more than four digits.
    let signed_year_length = text
        .strip_prefix(['+', '-'])
        .and_then(|rest| rest.find('-'));
    let year_length = signed_year_length.map_or(4, |digit_count| digit_count + 1);
    let time = text
        .get(year_length + "-01-31T".len()..)
        .unwrap_or_default();
    time.trim_start_matches(|c: char| c.is_ascii_digit() || c == ':' || c == '.')
        .trim_start()
}

/// Returns the same time as `text`, without these spellings. Other text is unchanged.
///
/// | Spelling | Writer |
/// | --- | --- |
/// | `12:00:00.000 Z` | Snowflake |
/// | `12:00:00+05:21:10` | PostgreSQL and DuckDB, for times before a zone's standard time |
/// | `12:00:00+01:00[Europe/Paris]` | Java |
/// | `12:00:00 +0100 CET`, `12:00:00 +0400 +04`, and either with `m=+0.1` | Go |
/// | `2024-01-31-12.00.00.000000` | Db2 |
/// | `12:00:00,123` | Python's `logging`, Log4j |
/// | `9:00:00`, `1:00:00 PM` | Spreadsheets, .NET |
pub fn normalize_spelling(text: &str) -> Cow<'_, str> {
    let text = strip_go_suffixes(text).unwrap_or(text);
    let text = rewrite_time_of_day(text).map_or(text.into(), Cow::Owned);
    rewrite_zone(&text).map_or(text, Cow::Owned)
}

/// Removes Go's monotonic clock reading, and the offset that it repeats for a zone without a name.
fn strip_go_suffixes(text: &str) -> Option<&str> {
    const MIN_LENGTH: usize = "2024-01-31 12:00:00 +0400 +04".len();
    (text.len() >= MIN_LENGTH && text.as_bytes()[10] == b' ').then_some(())?;
    matches_template(&text[..10], "0000-00-00").then_some(())?;
    let (rest, last_word) = text.rsplit_once(' ')?;
    let clock_reading = last_word.strip_prefix("m=");
    let has_clock_reading = clock_reading.is_some_and(|it| it.parse::<f64>().is_ok());
    let text = if has_clock_reading { rest } else { text };
    let (rest, name) = text.rsplit_once(' ')?;
    let offset = get_zone(rest);
    let is_repeated =
        name.starts_with(['+', '-']) && matches!(offset.strip_prefix(name), Some("" | "00"));
    Some(if is_repeated { rest } else { text })
}

/// Returns `text` with a 24-hour time of the form `09:00:00.123`, if it has another form.
fn rewrite_time_of_day(text: &str) -> Option<String> {
    let bytes = text.as_bytes();
    (bytes.get(4) == Some(&b'-')).then_some(())?;
    if *bytes.get(13)? == b':' && bytes.get(19) != Some(&b',') && !bytes[13..].contains(&b'M') {
        return None;
    }
    let (date, rest) = (text.get(..10)?, text.get(11..)?);
    matches_template(date, "0000-00-00").then_some(())?;
    match bytes[10] {
        b'-' if matches_template(rest.get(..8)?, "00.00.00") => {
            return Some(format!("{date} {}", rest.replacen('.', ":", 2)));
        }
        b' ' | b'T' => {}
        _ => return None,
    }
    let (hour, rest) = rest.split_once(':')?;
    (matches_template(hour, "0") || matches_template(hour, "00")).then_some(())?;
    let mut hour: u8 = hour.parse().ok()?;
    let mut zone = rest.trim_start_matches(|c: char| c.is_ascii_digit() || ":.,".contains(c));
    let minutes = rest[..rest.len() - zone.len()].replacen(',', ".", 1);
    if let Some((period @ ("AM" | "PM"), rest)) = zone.trim_start().split_at_checked(2)
        && (rest.is_empty() || rest.starts_with(' '))
        && (1..=12).contains(&hour)
    {
        (hour, zone) = (hour % 12 + if period == "PM" { 12 } else { 0 }, rest);
    }
    Some(format!("{}{hour:02}:{minutes}{zone}", &text[..11]))
}

/// Whether the last bytes of `text` show that it has no zone, a directly appended `Z`, or an offset of
/// hours and minutes. It spares these most frequent spellings a search for the zone.
pub(super) fn has_plain_suffix(text: &str) -> bool {
    match text.as_bytes() {
        [.., b'+' | b'-', _, _, b':', _, _, b':', _, _] => false,
        [.., b'0'..=b'9', b'Z'] | [.., b':' | b'0'..=b'9', b'0'..=b'9', b'0'..=b'9'] => true,
        _ => false,
    }
}

fn rewrite_zone(text: &str) -> Option<String> {
    if has_plain_suffix(text) {
        return None;
    }
    let original_zone = get_zone(text);
    let local_text = text[..text.len() - original_zone.len()].trim_end();
    let (date, time) = (local_text.get(..10)?, local_text.get(11..)?);
    let zone = strip_zone_name(original_zone);
    let has_offset_seconds = zone
        .strip_prefix(['+', '-'])
        .is_some_and(|offset| matches_template(offset, "00:00:00"));
    let has_separate_z = matches!(zone, "Z" | "z") && local_text.len() + 1 < text.len();
    let is_rewritten = has_offset_seconds || has_separate_z || zone != original_zone;
    if !is_rewritten || !matches_template(date, "0000-00-00") {
        return None;
    }
    if !has_offset_seconds {
        let separator = if matches!(zone, "Z" | "z") { "" } else { " " };
        return Some(format!("{local_text}{separator}{zone}"));
    }
    let (offset, seconds) = zone.rsplit_once(':')?;
    let seconds: i64 = format!("{}{seconds}", &offset[..1]).parse().ok()?;
    // `jiff` would read a leap second as the one before it.
    (seconds.abs() < 60 && !time.contains(":60")).then_some(())?;
    let local_time: DateTime = local_text.parse().ok()?;
    let local_time = local_time
        .checked_sub(SignedDuration::from_secs(seconds))
        .ok()?;
    Some(format!("{local_time}{offset}"))
}

/// Removes the name or the abbreviation that follows an offset, which alone determines the instant.
fn strip_zone_name(zone: &str) -> &str {
    let Some((offset, name)) = zone.split_once(['[', ' ']) else {
        return zone;
    };
    let is_name = match name.strip_suffix(']') {
        Some(name) => name.parse::<Tz>().is_ok(),
        None => is_zone_abbreviation(name),
    };
    if is_name && (offset == "Z" || offset.starts_with(['+', '-'])) {
        offset
    } else {
        zone
    }
}

/// Whether `word` abbreviates a zone in the time zone database. Some, such as `CST` and `IST`, stand
/// for several offsets.
pub fn is_zone_abbreviation(word: &str) -> bool {
    const ABBREVIATIONS: &str = "ACDT ACST ADT AEDT AEST AKDT AKST AST AWST BST CAT CDT CEST CET CST \
        ChST EAT EDT EEST EET EST GMT HDT HKT HST IDT IST JST KST MDT MSK MST NDT NST NZDT NZST PDT \
        PKT PST SAST SST UTC WAT WEST WET WIB WIT WITA";
    ABBREVIATIONS
        .split(' ')
        .any(|abbreviation| abbreviation == word)
}
