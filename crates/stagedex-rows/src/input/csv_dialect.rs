//! Recognizes the separators of CSV by its header, and reads the numbers of a file with semicolons.

use std::borrow::Cow;
use std::io::{self, BufRead};

use super::number_text::is_number;

pub(super) const AMBIGUOUS_NUMBER_CAUSE: &str = "whose separator may mark decimals or thousands in a \
    file with semicolons; separate the fields with commas, and write a number such as 1234.5";

#[derive(Clone, Copy, PartialEq)]
pub(super) struct CsvDialect {
    /// A comma, or a semicolon if the header has those and no comma.
    pub delimiter: u8,
    /// LF, or CR if that alone ends the header.
    pub terminator: u8,
}

impl Default for CsvDialect {
    fn default() -> Self {
        Self {
            delimiter: b',',
            terminator: b'\n',
        }
    }
}

impl CsvDialect {
    /// Reads `text` up to the byte after its header, or for about `max_bytes`. Also returns those bytes.
    pub fn detect_from_header(
        text: &mut dyn BufRead,
        max_bytes: u64,
    ) -> io::Result<(Self, Vec<u8>)> {
        let (mut dialect, mut prefix) = (Self::default(), Vec::new());
        let (mut is_quoted, mut has_name, mut has_comma, mut has_semicolon) =
            (false, false, false, false);
        while (prefix.len() as u64) < max_bytes
            && let Some(&byte) = text.fill_buf()?.first()
        {
            text.consume(1);
            // Within an unquoted name, such as `5" disk`, a quotation mark is text.
            let may_open_quote = prefix.last().is_none_or(|it| b",;\"\r\n".contains(it));
            prefix.push(byte);
            match byte {
                b'"' if is_quoted || may_open_quote => is_quoted = !is_quoted,
                _ if is_quoted => has_name = true,
                b',' => has_comma = true,
                b';' => has_semicolon = true,
                b'\r' | b'\n' if has_name => {
                    if byte == b'\r' && text.fill_buf()?.first() != Some(&b'\n') {
                        dialect.terminator = b'\r';
                    }
                    break;
                }
                _ => has_name |= !byte.is_ascii_whitespace(),
            }
        }
        if has_semicolon && !has_comma {
            dialect.delimiter = b';';
        }
        Ok((dialect, prefix))
    }

    /// Returns `field` with a point for its decimal comma, if it is a number. Spreadsheets write
    /// semicolons where the comma marks decimals and the point thousands, but other programs write them
    /// anywhere. So it returns `None` for `1,234` and `1.234`.
    #[inline]
    pub fn normalize_number(self, field: &str) -> Option<Cow<'_, str>> {
        let parts = (self.delimiter == b';').then(|| field.trim_ascii().split_once([',', '.']));
        let Some((whole, fraction)) = parts.flatten() else {
            return Some(field.into());
        };
        let number = format!("{whole}.{fraction}");
        if !is_number(&number) {
            return Some(field.into());
        }
        let digits = whole.trim_start_matches('-');
        let may_have_thousands = (1..=3).contains(&digits.len())
            && digits != "0"
            && fraction.len() == 3
            && fraction.bytes().all(|byte| byte.is_ascii_digit());
        (!may_have_thousands).then_some(number.into())
    }
}
