//! Refuses the UTF-16 that its decoder would replace with U+FFFD.

use std::io::{self, Read};

use stagedex_core::Error;

/// Passes bytes through. If they start with a byte order mark of UTF-16, an unpaired surrogate
/// fails the read. A replacement at the very end needs no check, because it is invalid JSON.
pub(super) struct Utf16Checker<R> {
    bytes: R,
    offset: u64,
    /// The last two bytes.
    unit: [u8; 2],
    /// Present if the bytes are UTF-16.
    decode_unit: Option<fn([u8; 2]) -> u16>,
    follows_high_surrogate: bool,
}

impl<R> Utf16Checker<R> {
    pub fn new(bytes: R) -> Self {
        Self {
            bytes,
            offset: 0,
            unit: [0; 2],
            decode_unit: None,
            follows_high_surrogate: false,
        }
    }

    fn check_unit(&mut self) -> io::Result<()> {
        let Some(decode_unit) = self.decode_unit else {
            self.decode_unit = match self.unit {
                [0xFF, 0xFE] => Some(u16::from_le_bytes),
                [0xFE, 0xFF] => Some(u16::from_be_bytes),
                _ => None,
            };
            return Ok(());
        };
        let unit = decode_unit(self.unit);
        if matches!(unit, 0xDC00..=0xDFFF) != self.follows_high_surrogate {
            return Err(io::Error::other(Error::invalid_input(format!(
                "the UTF-16 text has an unpaired surrogate before byte {}",
                self.offset
            ))));
        }
        self.follows_high_surrogate = matches!(unit, 0xD800..=0xDBFF);
        Ok(())
    }
}

impl<R: Read> Read for Utf16Checker<R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length = self.bytes.read(output)?;
        for &byte in &output[..length] {
            if self.offset >= 2 && self.decode_unit.is_none() {
                break;
            }
            self.unit = [self.unit[1], byte];
            self.offset += 1;
            if self.offset.is_multiple_of(2) {
                self.check_unit()?;
            }
        }
        Ok(length)
    }
}
