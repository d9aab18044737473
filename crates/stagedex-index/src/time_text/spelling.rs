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
/// | `12:00:00 +0100 CET` | Go |
pub fn normalize_spelling(text: &str) -> Cow<'_, str> {
    rewrite_spelling(text).map_or(text.into(), Cow::Owned)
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

fn rewrite_spelling(text: &str) -> Option<String> {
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
