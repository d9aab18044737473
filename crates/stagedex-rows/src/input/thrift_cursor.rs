//! The parts of Thrift's compact protocol that checking a Parquet file's declared sizes needs.

const MAX_STRUCT_DEPTH: usize = 8;

const TRUE_TYPE: u8 = 1;
const FALSE_TYPE: u8 = 2;
const BYTE_TYPE: u8 = 3;
const I16_TYPE: u8 = 4;
pub(super) const I32_TYPE: u8 = 5;
pub(super) const I64_TYPE: u8 = 6;
const BINARY_TYPE: u8 = 8;
pub(super) const LIST_TYPE: u8 = 9;
const STRUCT_TYPE: u8 = 12;

/// The unread bytes. Each method returns `None` for invalid input.
pub(super) struct ThriftCursor<'a>(pub &'a [u8]);

impl ThriftCursor<'_> {
    pub fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    pub fn read_varint(&mut self) -> Option<u64> {
        let length = self.0.iter().take(9).position(|byte| *byte < 0x80)? + 1;
        let bytes = self.0.split_off(..length)?.iter().rev();
        Some(bytes.fold(0, |value, byte| value << 7 | u64::from(byte & 0x7F)))
    }

    /// Reads a zigzag-encoded integer that must not be negative.
    pub fn read_count(&mut self) -> Option<u64> {
        self.read_varint()
            .filter(|value| value % 2 == 0)
            .map(|value| value / 2)
    }

    pub fn read_list_length(&mut self) -> Option<u64> {
        match self.read_byte()? >> 4 {
            15 => self.read_varint(),
            length => Some(length.into()),
        }
    }

    /// Returns the id and type of the field after `previous_id`. Type 0 ends the struct.
    pub fn read_field_header(&mut self, previous_id: u64) -> Option<(u64, u8)> {
        match self.read_byte()? {
            0 => Some((0, 0)),
            header @ ..16 => Some((self.read_count()?, header)),
            header => Some((previous_id + u64::from(header >> 4), header & 0x0F)),
        }
    }

    /// Skips a struct, and returns its integer field `selected_id`, which is 0 by default.
    pub fn skip_struct(&mut self, selected_id: Option<u64>, depth: usize) -> Option<u64> {
        let (mut id, mut selected) = (0, 0);
        loop {
            let field_type;
            (id, field_type) = self.read_field_header(id)?;
            match field_type {
                0 => return Some(selected),
                I32_TYPE if Some(id) == selected_id => selected = self.read_count()?,
                _ if Some(id) == selected_id => return None,
                TRUE_TYPE | FALSE_TYPE => {}
                BYTE_TYPE => self.read_byte().map(drop)?,
                I16_TYPE | I32_TYPE | I64_TYPE => self.read_varint().map(drop)?,
                BINARY_TYPE => {
                    let length = self.read_varint()?;
                    self.0.split_off(..length as usize)?;
                }
                STRUCT_TYPE if depth < MAX_STRUCT_DEPTH => {
                    self.skip_struct(None, depth + 1).map(drop)?
                }
                _ => return None,
            }
        }
    }
}
