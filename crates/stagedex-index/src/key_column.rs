//! Keys stored inside index files, so that a hit needs no read of the table.
//!
//! The encoding is a little-endian `u64` header (`row_count << 8 | tag`), one `u64` a row, and,
//! for text keys, the concatenated strings. A row's word is its integer key or the end offset of
//! its string.

use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Int8Type, Int16Type, Int32Type, Int64Type, UInt8Type, UInt16Type, UInt32Type, UInt64Type,
};
use arrow_array::{Array, ArrowPrimitiveType};
use arrow_schema::DataType;
use bytes::{Buf, Bytes};
use stagedex_core::{Error, FileRef, FileSource, Key, RangeRequest, Result};

const WORD_BYTES: usize = 8;
const SIGNED_TAG: u8 = 0;
const UNSIGNED_TAG: u8 = 1;
const TEXT_TAG: u8 = 2;

/// Returns the key at `row` of a key column.
pub fn read_key(keys: &dyn Array, row: usize) -> Result<Key> {
    let mut builder = KeyColumnBuilder::default();
    builder.extend_from_array(&keys.slice(row, 1))?;
    Ok(builder.build().get_key(0))
}

#[derive(Default)]
pub struct KeyColumnBuilder {
    tag: u8,
    words: Vec<u64>,
    text: Vec<u8>,
}

impl KeyColumnBuilder {
    pub fn extend_from_array(&mut self, keys: &dyn Array) -> Result<()> {
        match keys.data_type() {
            DataType::Int8 => self.extend_integers::<Int8Type>(keys, SIGNED_TAG),
            DataType::Int16 => self.extend_integers::<Int16Type>(keys, SIGNED_TAG),
            DataType::Int32 => self.extend_integers::<Int32Type>(keys, SIGNED_TAG),
            DataType::Int64 => self.extend_integers::<Int64Type>(keys, SIGNED_TAG),
            DataType::UInt8 => self.extend_integers::<UInt8Type>(keys, UNSIGNED_TAG),
            DataType::UInt16 => self.extend_integers::<UInt16Type>(keys, UNSIGNED_TAG),
            DataType::UInt32 => self.extend_integers::<UInt32Type>(keys, UNSIGNED_TAG),
            DataType::UInt64 => self.extend_integers::<UInt64Type>(keys, UNSIGNED_TAG),
            DataType::Utf8View => {
                let values = keys.as_string_view().bytes_iter();
                values.for_each(|value| self.push_text(value));
            }
            other => return Err(Error::internal(format!("key column has type {other}"))),
        }
        Ok(())
    }

    /// Appends the key at `row` of `source`.
    #[inline]
    pub fn push_from_column(&mut self, source: &KeyColumn, row: usize) {
        if source.tag == TEXT_TAG {
            self.push_text(source.get_text(row));
        } else {
            self.tag = source.tag;
            self.words.push(source.get_word(row));
        }
    }

    pub fn build(self) -> KeyColumn {
        let row_count = self.words.len();
        let header = (row_count as u64) << 8 | u64::from(self.tag);
        let mut bytes = Vec::with_capacity((row_count + 1) * WORD_BYTES + self.text.len());
        bytes.extend(header.to_le_bytes());
        bytes.extend(self.words.iter().flat_map(|word| word.to_le_bytes()));
        bytes.extend(self.text);
        KeyColumn {
            tag: self.tag,
            row_count,
            bytes: bytes.into(),
        }
    }

    fn extend_integers<T: ArrowPrimitiveType<Native: Into<i128>>>(
        &mut self,
        keys: &dyn Array,
        tag: u8,
    ) {
        self.tag = tag;
        let values = keys.as_primitive::<T>().values().iter();
        self.words.extend(values.map(|&key| key.into() as u64));
    }

    fn push_text(&mut self, key: &[u8]) {
        self.tag = TEXT_TAG;
        self.text.extend_from_slice(key);
        self.words.push(self.text.len() as u64);
    }
}

/// Encoded keys with random access.
#[derive(Clone, Debug)]
pub struct KeyColumn {
    tag: u8,
    row_count: usize,
    bytes: Bytes,
}

impl KeyColumn {
    /// Opens the result of [`Self::as_bytes`] without a copy. `bytes` needs no alignment.
    pub fn open(bytes: Bytes) -> Result<Self> {
        let invalid = || Error::internal("key column has an invalid header or offset");
        let header = u64::from_le_bytes(*bytes.first_chunk().ok_or_else(invalid)?);
        let (tag, row_count) = (header as u8, (header >> 8) as usize);
        let text_length = (bytes.len().checked_sub((row_count + 1) * WORD_BYTES))
            .filter(|_| tag <= TEXT_TAG)
            .ok_or_else(invalid)?;
        let column = Self {
            tag,
            row_count,
            bytes,
        };
        let ends = (0..row_count).map(|row| column.get_word(row));
        if tag == TEXT_TAG && !ends.chain([text_length as u64]).is_sorted() {
            return Err(invalid());
        }
        Ok(column)
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_key(&self, row: usize) -> Key {
        decode_key(self.tag, self.get_word(row), || self.get_text(row))
    }

    #[inline]
    fn get_word(&self, row: usize) -> u64 {
        u64::from_le_bytes(self.bytes.as_chunks().0[row + 1])
    }

    fn get_text(&self, row: usize) -> &[u8] {
        let start = row.checked_sub(1).map_or(0, |row| self.get_word(row));
        let text = &self.bytes[(self.row_count + 1) * WORD_BYTES..];
        &text[start as usize..self.get_word(row) as usize]
    }
}

fn decode_key<'a>(tag: u8, word: u64, get_text: impl FnOnce() -> &'a [u8]) -> Key {
    match tag {
        SIGNED_TAG => Key::Signed(word as i64),
        UNSIGNED_TAG => Key::Unsigned(word),
        _ => Key::Text(String::from_utf8_lossy(get_text()).into_owned()),
    }
}

/// The position of a [`KeyColumn`] in a file that is not in memory.
#[derive(Clone, Debug)]
pub struct StoredKeyColumn {
    pub file: FileRef,
    pub offset: u64,
    pub row_count: usize,
}

impl StoredKeyColumn {
    /// Returns what [`read_stored_keys`] reads first for `rows`: the header, and the rows' words
    /// with the word before them.
    pub fn create_requests(&self, rows: Range<usize>) -> [RangeRequest<'_>; 2] {
        let get_request = |words: Range<usize>| {
            let range = self.get_word_offset(words.start)..self.get_word_offset(words.end);
            (&self.file, range)
        };
        [0..1, rows.start..rows.end + 1].map(get_request)
    }

    fn get_word_offset(&self, index: usize) -> u64 {
        self.offset.saturating_add((index * WORD_BYTES) as u64)
    }
}

/// Returns the keys of `rows`, with one read, or two if they are text.
pub fn read_stored_keys(
    rows: &[(&StoredKeyColumn, usize)],
    files: &dyn FileSource,
) -> Result<Vec<Key>> {
    let requests = (rows.iter()).flat_map(|&(column, row)| column.create_requests(row..row + 1));
    let contents = files.read_ranges(&requests.collect::<Vec<_>>())?;
    let (mut words, mut text_requests) = (Vec::new(), Vec::new());
    for (&(column, row), [header, pair]) in rows.iter().zip(contents.as_chunks().0) {
        let [header, previous, word] =
            [&header[..], pair, &pair[WORD_BYTES..]].map(|mut bytes| bytes.get_u64_le());
        let tag = header as u8;
        if tag > TEXT_TAG || header >> 8 != column.row_count as u64 {
            let cause = "its key column has an invalid header";
            return Err(Error::damaged_file(&column.file.path, cause));
        }
        if tag == TEXT_TAG {
            let text_offset = column.get_word_offset(column.row_count + 1);
            let [start, end] = [if row == 0 { 0 } else { previous }, word];
            let range = text_offset.saturating_add(start)..text_offset.saturating_add(end);
            text_requests.push((&column.file, range));
        }
        words.push((tag, word));
    }
    let texts = files.read_ranges(&text_requests)?;
    let mut texts = texts.iter().map(|text| &text[..]);
    let decode = |(tag, word)| decode_key(tag, word, || texts.next().unwrap_or_default());
    Ok(words.into_iter().map(decode).collect())
}

#[cfg(test)]
mod tests {
    use arrow_array::{Int16Array, StringViewArray, UInt64Array};

    use super::*;

    fn reverse_keys(keys: &dyn Array) -> Vec<Key> {
        let (mut source, mut reversed) = (KeyColumnBuilder::default(), KeyColumnBuilder::default());
        source.extend_from_array(keys).unwrap();
        let source = source.build();
        for row in (0..keys.len()).rev() {
            reversed.push_from_column(&source, row);
        }
        let column = KeyColumn::open(reversed.build().as_bytes().clone()).unwrap();
        let files = stagedex_core::MemoryFiles::default();
        let stored = StoredKeyColumn {
            file: files.insert("keys", &["abc".into(), column.as_bytes().clone()]),
            offset: 3,
            row_count: keys.len(),
        };
        let rows: Vec<_> = (0..keys.len()).map(|row| (&stored, row)).collect();
        let keys: Vec<_> = (0..keys.len()).map(|row| column.get_key(row)).collect();
        assert_eq!(read_stored_keys(&rows, &files).unwrap(), keys);
        keys
    }

    #[test]
    fn keys_survive_reordering_and_encoding() {
        let signed = reverse_keys(&Int16Array::from(vec![-3, 4]));
        assert_eq!(signed, [Key::Signed(4), Key::Signed(-3)]);
        let unsigned = reverse_keys(&UInt64Array::from(vec![u64::MAX]));
        assert_eq!(unsigned, [Key::Unsigned(u64::MAX)]);
        let text = reverse_keys(&StringViewArray::from(vec!["é", "", "key"]));
        assert_eq!(text, ["key", "", "é"].map(|key| Key::Text(key.into())));
    }

    #[test]
    fn truncated_column_is_refused() {
        let mut builder = KeyColumnBuilder::default();
        let keys = StringViewArray::from(vec!["first", "second"]);
        builder.extend_from_array(&keys).unwrap();
        let bytes = builder.build().as_bytes().clone();
        assert!((0..bytes.len()).all(|length| KeyColumn::open(bytes.slice(..length)).is_err()));
    }
}
