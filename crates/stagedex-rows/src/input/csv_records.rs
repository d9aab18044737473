//! Finds the end of a CSV record, and refuses what RFC 4180 forbids and `arrow_csv` would misread.
//!
//! That decoder lets a quotation mark that is never closed swallow the rows after it.

use stagedex_core::{Error, Result};

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    FieldStart,
    Unquoted,
    Quoted,
    /// After a quotation mark that closes a field, unless another one follows.
    QuoteEnd,
}

/// Receives the lines of one record.
pub(super) struct RecordScanner {
    state: State,
    delimiter: u8,
    delimiter_count: usize,
}

impl RecordScanner {
    pub fn new(delimiter: u8) -> Self {
        Self {
            state: State::default(),
            delimiter,
            delimiter_count: 0,
        }
    }

    /// `line` has no line break at its end.
    pub fn scan_line(&mut self, line: &[u8]) -> Result<()> {
        if simdutf8::basic::from_utf8(line).is_err() {
            return Err(Error::invalid_input(
                "the text is not UTF-8; save the file as CSV in UTF-8",
            ));
        }
        for &byte in line {
            self.scan_byte(byte)?;
        }
        Ok(())
    }

    #[inline]
    fn scan_byte(&mut self, byte: u8) -> Result<()> {
        self.state = match (self.state, byte) {
            (State::Quoted, b'"') => State::QuoteEnd,
            (State::Quoted, _) | (State::FieldStart | State::QuoteEnd, b'"') => State::Quoted,
            _ if byte == self.delimiter => {
                self.delimiter_count += 1;
                State::FieldStart
            }
            (_, b'\r' | b'\n') => {
                return Err(Error::invalid_input(
                    "a carriage return or line feed is outside quotation marks; end all lines like the header",
                ));
            }
            (State::QuoteEnd, _) => {
                return Err(Error::invalid_input(
                    "text follows a closing quotation mark; separate fields as the header does, and \
                     write a quotation mark within a field as \"\"",
                ));
            }
            _ => State::Unquoted,
        };
        Ok(())
    }

    /// Whether the record continues on the next line.
    pub fn is_in_quotes(&self) -> bool {
        self.state == State::Quoted
    }

    pub fn count_fields(&self) -> usize {
        self.delimiter_count + 1
    }
}

/// Returns for each field of `record`, which has been checked, whether it is in quotation marks.
/// `arrow_csv` does not tell.
pub(super) fn find_quoted_fields(record: &[u8], delimiter: u8) -> Vec<bool> {
    let (mut scanner, mut are_quoted) = (RecordScanner::new(delimiter), Vec::new());
    // The record ends in LF, so even an empty last field has a first byte.
    for &byte in record {
        if scanner.state == State::FieldStart {
            are_quoted.push(byte == b'"');
        }
        _ = scanner.scan_byte(byte);
    }
    are_quoted
}
