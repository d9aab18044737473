//! Keys stored inside index files, so that a hit needs no read of the table.
//!
//! A column is a header, one packed word a row and, for text keys, the concatenated strings. A
//! row's word is its integer key or the end offset of its string. The header is the little-endian
//! `u64` `row_count << 8 | (8 - width) << 4 | tag` and, unless `width` is 8, the smallest word.

use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Int8Type, Int16Type, Int32Type, Int64Type, UInt8Type, UInt16Type, UInt32Type, UInt64Type,
};
use arrow_array::{Array, ArrowPrimitiveType};
use arrow_schema::DataType;
use bytes::{Buf, BufMut, Bytes};
use stagedex_core::{Error, FileRef, FileSource, Key, RangeRequest, Result};

use crate::IntegerPacking;

const MAX_HEADER_BYTES: usize = 16;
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
        if source.header.tag == TEXT_TAG {
            self.push_text(source.get_text(row));
        } else {
            self.tag = source.header.tag;
            self.words.push(source.get_word(row));
        }
    }

    pub fn build(self) -> KeyColumn {
        // Flipping the sign bit orders signed keys as unsigned ones.
        let sign_bit = u64::from(self.tag == SIGNED_TAG) << 63;
        let ordered = self.words.iter().map(|word| word ^ sign_bit);
        let bounds = [ordered.clone().min(), ordered.max()];
        let [minimum, maximum] = bounds.map(|bound| bound.unwrap_or_default() ^ sign_bit);
        let header = Header {
            tag: self.tag,
            row_count: self.words.len(),
            packing: IntegerPacking::new(minimum, maximum),
        };
        let length = header.get_text_offset() + self.text.len();
        let mut bytes = Vec::with_capacity(length + size_of::<u64>());
        header.encode(&mut bytes);
        header.packing.append_values(&self.words, &mut bytes);
        bytes.extend(self.text);
        KeyColumn {
            header,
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

#[derive(Clone, Copy, Debug)]
struct Header {
    tag: u8,
    row_count: usize,
    packing: IntegerPacking,
}

impl Header {
    fn encode(self, output: &mut Vec<u8>) {
        let omitted_bytes = IntegerPacking::PLAIN.width - self.packing.width;
        output.put_u64_le((self.row_count as u64) << 8 | u64::from(omitted_bytes << 4 | self.tag));
        if omitted_bytes > 0 {
            output.put_u64_le(self.packing.minimum);
        }
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let word = bytes.try_get_u64_le().ok()?;
        let (tag, omitted_bytes) = (word as u8 & 0xF, word as u8 >> 4);
        let mut packing = IntegerPacking::PLAIN;
        if omitted_bytes > 0 {
            packing.width = packing.width.checked_sub(omitted_bytes)?;
            packing.minimum = bytes.try_get_u64_le().ok()?;
        }
        (tag <= TEXT_TAG).then_some(Self {
            tag,
            row_count: u32::try_from(word >> 8).ok()? as usize,
            packing,
        })
    }

    /// Returns the position of the word of `row` in the column.
    #[inline]
    fn get_word_offset(self, row: usize) -> usize {
        let has_minimum = self.packing.width < IntegerPacking::PLAIN.width;
        size_of::<u64>() * (1 + usize::from(has_minimum)) + self.packing.find_bytes(0..row).end
    }

    fn get_text_offset(self) -> usize {
        self.get_word_offset(self.row_count)
    }
}

/// Encoded keys with random access.
#[derive(Clone, Debug)]
pub struct KeyColumn {
    header: Header,
    bytes: Bytes,
}

impl KeyColumn {
    /// Opens the result of [`Self::as_bytes`] without a copy. `bytes` needs no alignment.
    pub fn open(bytes: Bytes) -> Result<Self> {
        let invalid = || Error::internal("key column has an invalid header or offset");
        let header = Header::decode(&bytes).ok_or_else(invalid)?;
        let text_length = bytes.len().checked_sub(header.get_text_offset());
        let text_length = text_length.ok_or_else(invalid)?;
        // Only words without bytes, which are all equal, can outnumber the column's bytes.
        let distinct_count = header.row_count.min(bytes.len());
        let column = Self { header, bytes };
        let ends = (0..distinct_count).map(|row| column.get_word(row));
        if header.tag == TEXT_TAG && !ends.chain([text_length as u64]).is_sorted() {
            return Err(invalid());
        }
        Ok(column)
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn row_count(&self) -> usize {
        self.header.row_count
    }

    pub fn get_key(&self, row: usize) -> Key {
        decode_key(self.header.tag, self.get_word(row), || self.get_text(row))
    }

    /// Returns the smallest key of `rows`, and decodes no other.
    pub fn find_min_key(&self, rows: Range<usize>) -> Option<Key> {
        let row = match self.header.tag {
            SIGNED_TAG => rows.min_by_key(|&row| self.get_word(row) as i64),
            UNSIGNED_TAG => rows.min_by_key(|&row| self.get_word(row)),
            _ => rows.min_by_key(|&row| self.get_text(row)),
        };
        row.map(|row| self.get_key(row))
    }

    /// Removes the `rows` whose keys are greater than `max_key`, without allocating them.
    pub fn retain_rows_up_to(&self, rows: &mut Vec<u32>, max_key: &Key) {
        match (self.header.tag, max_key) {
            (TEXT_TAG, Key::Text(max)) => {
                rows.retain(|&row| self.get_text(row as usize) <= max.as_bytes());
            }
            _ => rows.retain(|&row| self.get_key(row as usize) <= *max_key),
        }
    }

    #[inline]
    fn get_word(&self, row: usize) -> u64 {
        let words = &self.bytes[self.header.get_word_offset(0)..];
        self.header.packing.get_value(words, row)
    }

    fn get_text(&self, row: usize) -> &[u8] {
        let start = row.checked_sub(1).map_or(0, |row| self.get_word(row));
        let text = &self.bytes[self.header.get_text_offset()..];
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
    /// Returns what [`read_stored_keys`] reads first. A caller whose file source caches saves a round
    /// trip by adding it to an earlier read.
    pub fn create_header_request(&self) -> RangeRequest<'_> {
        self.create_request(0, MAX_HEADER_BYTES as u64)
    }

    fn create_request(&self, start: u64, end: u64) -> RangeRequest<'_> {
        let range = self.offset.saturating_add(start)..self.offset.saturating_add(end);
        (&self.file, range)
    }
}

fn read_headers(rows: &[(&StoredKeyColumn, usize)], files: &dyn FileSource) -> Result<Vec<Header>> {
    let columns = rows.iter().map(|&(column, _)| column);
    let requests = columns.clone().map(StoredKeyColumn::create_header_request);
    let decode_header = |(column, content): (&StoredKeyColumn, Bytes)| {
        let header = Header::decode(&content).filter(|it| it.row_count == column.row_count);
        let cause = "its key column has an invalid header";
        header.ok_or_else(|| Error::damaged_file(&column.file.path, cause))
    };
    let contents = files.read_ranges(&requests.collect::<Vec<_>>())?;
    columns.zip(contents).map(decode_header).collect()
}

/// Returns the keys of `rows`. It reads the headers, then the words, and then any text.
pub fn read_stored_keys(
    rows: &[(&StoredKeyColumn, usize)],
    files: &dyn FileSource,
) -> Result<Vec<Key>> {
    let rows = rows.iter().copied().zip(read_headers(rows, files)?);
    let requests = rows.clone().map(|((column, row), header)| {
        let [start, end] = [row.saturating_sub(1), row + 1].map(|it| header.get_word_offset(it));
        column.create_request(start as u64, end as u64)
    });
    let contents = files.read_ranges(&requests.collect::<Vec<_>>())?;
    let (mut words, mut text_requests) = (Vec::new(), Vec::new());
    for (((column, row), header), content) in rows.zip(contents) {
        let [previous, word] = [0, row.min(1)].map(|it| header.packing.get_value(&content, it));
        if header.tag == TEXT_TAG {
            let ends = [if row == 0 { 0 } else { previous }, word];
            let [start, end] = ends.map(|end| end.saturating_add(header.get_text_offset() as u64));
            text_requests.push(column.create_request(start, end));
        }
        words.push((header.tag, word));
    }
    let texts = files.read_ranges(&text_requests)?;
    stagedex_core::memory::try_grow(stagedex_core::count_requested_bytes(&text_requests))?;
    let mut texts = texts.iter().map(|text| &text[..]);
    let decode = |(tag, word)| decode_key(tag, word, || texts.next().unwrap_or_default());
    Ok(words.into_iter().map(decode).collect())
}

#[cfg(test)]
mod tests {
    use arrow_array::{Int16Array, Int64Array, StringViewArray, UInt64Array};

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
        assert_eq!(
            column.find_min_key(0..keys.len()).as_ref(),
            keys.iter().min()
        );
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
    fn keys_take_only_the_bytes_of_their_range() {
        let mut builder = KeyColumnBuilder::default();
        let keys = Int64Array::from_iter_values(-500..500);
        builder.extend_from_array(&keys).unwrap();
        assert_eq!(builder.build().as_bytes().len(), MAX_HEADER_BYTES + 2000);
        let extremes = reverse_keys(&Int64Array::from(vec![i64::MIN, 0, i64::MAX]));
        assert_eq!(extremes, [i64::MAX, 0, i64::MIN].map(Key::Signed));
    }

    #[test]
    fn column_of_format_1_opens() {
        let words = [2 << 8 | u64::from(TEXT_TAG), 1, 3].map(u64::to_le_bytes);
        let column = KeyColumn::open([words.as_flattened(), b"abc"].concat().into()).unwrap();
        assert_eq!(column.get_key(1), Key::Text("bc".into()));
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
