//! Recognizes dates and timestamps in text, in the same way for input and for filters.

mod spelling;

use std::borrow::Cow;

use arrow_array::timezone::Tz;
use arrow_cast::parse::string_to_datetime;
use jiff::SignedDuration;
use jiff::tz::{AmbiguousOffset, AmbiguousTimestamp, TimeZone};

pub use spelling::{get_zone, is_zone_abbreviation, normalize_spelling};

pub const DATE_LENGTH: usize = "2024-01-31".len();

/// Returns the nanoseconds since the Unix epoch of any spelling of a time. No zone means UTC.
pub fn parse_instant(text: &str) -> Option<i128> {
    let text = &resolve_local_time(text, "UTC");
    if has_invalid_offset(text) {
        return None;
    }
    let time = string_to_datetime(&"+00:00".parse::<Tz>().ok()?, text).ok()?;
    Some(i128::from(time.timestamp()) * 1_000_000_000 + i128::from(time.timestamp_subsec_nanos()))
}

/// Whether `text` ends with an offset from UTC of over 59 minutes, which Arrow would carry into its hours.
pub fn has_invalid_offset(text: &str) -> bool {
    let (_, offset) = text.trim_end().rsplit_once(['+', '-']).unwrap_or_default();
    matches!(
        offset.as_bytes(),
        [b'0'..=b'9', _, b':', b'6'..=b'9', _] | [b'0'..=b'9', _, b'6'..=b'9', _]
    )
}

/// Like [`parse_instant`], but only for the spellings that cannot be ordinary text.
pub fn parse_standard_instant(text: &str) -> Option<i128> {
    // This spares ordinary text the parser's error message.
    if text.as_bytes().get(4) != Some(&b'-') {
        return None;
    }
    let text = &normalize_spelling(text);
    let zone = get_zone(text);
    // The parser also takes a zone's name, which may be an ordinary word such as `Japan`.
    let is_standard_zone = matches!(zone, "" | "Z" | "z" | "UTC" | "GMT")
        || zone.starts_with(['+', '-'])
        || zone.contains('/');
    // It also takes `2024-01-31 120000`, which may be a date and a serial number.
    let has_standard_time =
        text.len() == DATE_LENGTH || text[..text.len() - zone.len()].contains(':');
    // It also takes the end of `2024-01-31 09:00-10:00` for an offset.
    let is_hour_range = text.get(10..11) == Some(" ") && text.get(16..17) == Some("-");
    parse_instant(text).filter(|_| is_standard_zone && has_standard_time && !is_hour_range)
}

/// Returns `text` with an offset if it is a local time of a named zone, its own or else `default_zone`, and
/// otherwise normalized. Arrow's parser would apply older rules. Of two instants, both take the later.
pub fn resolve_local_time<'a>(text: &'a str, default_zone: &str) -> Cow<'a, str> {
    let text = normalize_spelling(text);
    let resolved = parse_local_time(&text, default_zone).and_then(format_with_offset);
    resolved.map_or(text, Cow::Owned)
}

/// An instant of `jiff` cannot hold the last day of 9999, and an offset of Arrow has no seconds.
fn format_with_offset(time: AmbiguousTimestamp) -> Option<String> {
    let (AmbiguousOffset::Unambiguous { offset }
    | AmbiguousOffset::Gap { before: offset, .. }
    | AmbiguousOffset::Fold { after: offset, .. }) = time.offset();
    let seconds = SignedDuration::from_secs((offset.seconds() % 60).into());
    let local_time = time.datetime().checked_sub(seconds).ok()?;
    let sign = if offset.is_negative() { '-' } else { '+' };
    let minutes = offset.seconds().abs() / 60;
    Some(format!(
        "{local_time}{sign}{:02}:{:02}",
        minutes / 60,
        minutes % 60
    ))
}

/// Whether `text` is a local time that its zone, or else `default_zone`, skips.
pub fn is_skipped_time(text: &str, default_zone: &str) -> bool {
    parse_local_time(text, default_zone)
        .is_some_and(|time| matches!(time.offset(), AmbiguousOffset::Gap { .. }))
}

/// Whether `text` names a zone in which its local time occurs twice.
pub fn is_repeated_time(text: &str) -> bool {
    parse_local_time(text, "UTC")
        .is_some_and(|time| matches!(time.offset(), AmbiguousOffset::Fold { .. }))
}

fn parse_local_time(text: &str, default_zone: &str) -> Option<AmbiguousTimestamp> {
    if default_zone == "UTC" && spelling::has_plain_suffix(text) {
        return None;
    }
    let text = &normalize_spelling(text.trim());
    let text_zone = get_zone(text);
    let zone = if text_zone.is_empty() {
        default_zone
    } else {
        text_zone
    };
    if matches!(zone, "Z" | "z" | "UTC") || zone.starts_with(['+', '-']) {
        return None;
    }
    // Arrow decides which names are valid. Unlike `jiff`, it requires their case.
    zone.parse::<Tz>().ok()?;
    let local_time = parse_instant(text[..text.len() - text_zone.len()].trim_end())?;
    let local_time = SignedDuration::try_from_nanos_i128(local_time)?;
    let local_time = jiff::civil::date(1970, 1, 1)
        .at(0, 0, 0, 0)
        .checked_add(local_time)
        .ok()?;
    Some(TimeZone::get(zone).ok()?.to_ambiguous_timestamp(local_time))
}
