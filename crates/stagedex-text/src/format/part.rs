//! A part: the complete inverted index of some rows.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, FileRef, Key, Result, RowAddress};
use stagedex_index::KeyColumn;

use super::addresses::AddressMap;
use super::bit_packing::{PADDING_BYTES, compute_width, create_mask, read_bits, unpack_value};
use super::column_totals::ColumnTotals;
use super::container::{Container, Magic, Section};
use super::dictionary::Dictionary;
use super::lengths::LengthRemainders;
use super::norms::{NormRuns, PartNorms};
use super::positions::PositionBytes;
use crate::memory::prefetch_offset;

pub const PART_MAGIC: Magic = *b"SDT2";

/// The most bytes of a block of records, unless the block is one record.
pub const BLOCK_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    Part,
    Format1Part,
    Positions,
    FrequencyTable,
}

impl FileKind {
    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Part => ".postings",
            Self::Format1Part => ".text",
            Self::Positions => ".positions",
            Self::FrequencyTable => ".frequencies",
        }
    }

    pub fn from_file(file: &FileRef) -> Self {
        let mut kinds = [Self::Part, Self::Positions, Self::FrequencyTable].into_iter();
        kinds
            .find(|kind| file.path.ends_with(kind.get_extension()))
            .unwrap_or(Self::Format1Part)
    }

    pub fn is_part(self) -> bool {
        matches!(self, Self::Part | Self::Format1Part)
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PositionsLocation {
    Absent,
    Section(Section),
    /// The file that follows the part in its segment.
    NextFile,
}

#[derive(Serialize, Deserialize)]
pub enum KeysLocation {
    /// The key of each document. Rows that tie have equal norms, so their keys are close together.
    Section(Section),
    /// The key of the first row of each range of addresses. Each later row adds 1.
    Consecutive(Vec<Key>),
}

#[derive(Serialize, Deserialize)]
pub struct DictionarySections {
    pub records: Section,
    pub group_index: Section,
}

#[derive(Serialize, Deserialize)]
pub struct PartSections {
    pub records: Section,
    pub group_index: Section,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub word_pairs: Option<DictionarySections>,
    pub positions: PositionsLocation,
    /// The row of each document, packed, and padding.
    pub rows: Section,
    /// Releases before 0.4.0 wrote none.
    #[serde(default)]
    pub length_remainders: LengthRemainders,
    pub keys: KeysLocation,
    pub frequent_terms: Section,
}

#[derive(Serialize, Deserialize)]
pub struct PartFooter {
    /// For each column of the index.
    pub token_counts: Vec<u64>,
    /// The address of each row.
    pub addresses: AddressMap,
    pub norms: NormRuns,
    /// A record with the first term of each block of records. Its payload is the block's offset.
    pub blocks: Bytes,
    pub sections: PartSections,
}

/// What every search of a part needs, whether or not the part is loaded.
pub struct PartHeader {
    /// From the lowest to the highest fragment ordinal of `addresses`.
    pub fragment_ordinals: RangeInclusive<u32>,
    pub document_count: u32,
    /// For each column of the index.
    pub columns: Vec<ColumnTotals>,
    pub addresses: AddressMap,
    pub norms: PartNorms,
    pub sections: PartSections,
}

impl PartHeader {
    pub fn open(footer: PartFooter, file: &FileRef) -> Result<Self> {
        let PartFooter {
            token_counts,
            addresses,
            norms,
            sections,
            ..
        } = footer;
        let document_count = addresses.row_count();
        let norms = addresses
            .is_valid()
            .then(|| PartNorms::open(norms, document_count, token_counts.len()));
        let (norms, row_counts) = norms.flatten().ok_or_else(|| {
            Error::damaged_file(&file.path, "its row addresses or norms are invalid")
        })?;
        for section in [
            &sections.records,
            &sections.rows,
            &sections.length_remainders.section,
        ] {
            file.check_range(section)?;
        }
        if let PositionsLocation::Section(section) = &sections.positions {
            file.check_range(section)?;
        }
        Ok(Self {
            fragment_ordinals: addresses.compute_ordinal_range(),
            document_count,
            columns: ColumnTotals::from_counts(&row_counts, &token_counts),
            addresses,
            norms,
            sections,
        })
    }

    /// Returns the sections of the rows and of the length remainders. The second may be empty.
    pub fn list_length_sections(&self) -> [Section; 2] {
        [
            self.sections.rows.clone(),
            self.sections.length_remainders.section.clone(),
        ]
    }

    #[inline(always)]
    pub fn get_row_width(&self) -> u8 {
        compute_width(self.document_count - 1)
    }

    /// Returns the range of the file that [`Self::decode_row`] needs.
    pub fn find_row_range(&self, document: u32) -> Range<u64> {
        let start =
            self.sections.rows.start + u64::from(document) * u64::from(self.get_row_width()) / 8;
        start..start + PADDING_BYTES as u64
    }

    /// Returns a valid row even if `rows`, the content of that section, is invalid.
    #[inline(always)]
    fn unpack_row(&self, rows: &[u8], document: u32) -> u32 {
        unpack_value(rows, self.get_row_width(), document).min(self.document_count - 1)
    }

    /// Returns the address of each document. `rows` is the content of that section.
    pub fn list_addresses(&self, rows: &[u8]) -> Vec<RowAddress> {
        let get_address = |document| self.addresses.get_address(self.unpack_row(rows, document));
        (0..self.document_count).map(get_address).collect()
    }

    pub fn decode_row(&self, document: u32, bytes: &[u8]) -> u32 {
        let width = u32::from(self.get_row_width());
        let row = read_bits(bytes, (document % 8 * width % 8) as usize) & create_mask(width);
        u32::min(row as u32, self.document_count - 1)
    }
}

/// A loaded part. It shares the buffer that it was opened from.
pub struct TextPart {
    pub header: PartHeader,
    pub dictionary: Dictionary,
    /// Its terms are results of [`super::word_pair::encode_pair_term`].
    pub word_pairs: Option<Dictionary>,
    /// The positions, unless they are absent or in another file.
    pub positions: Option<PositionBytes>,
    pub rows: Bytes,
    pub length_remainders: Bytes,
    /// `None` if the keys are consecutive.
    pub keys: Option<KeyColumn>,
    pub size_bytes: u64,
}

impl TextPart {
    pub fn open(container: &Container<'_>) -> Result<Self> {
        let header = PartHeader::open(container.read_footer(PART_MAGIC)?, container.file)?;
        let sections = &header.sections;
        let dictionary = Dictionary::open(container, &sections.records, &sections.group_index)?;
        let open_pairs =
            |it: &DictionarySections| Dictionary::open(container, &it.records, &it.group_index);
        let word_pairs = sections.word_pairs.as_ref().map(open_pairs).transpose()?;
        let positions = match &sections.positions {
            PositionsLocation::Section(section) => Some(PositionBytes {
                offset: 0,
                bytes: container.get_section(section)?,
            }),
            _ => None,
        };
        let [rows, length_remainders] = header.list_length_sections();
        let owned_bytes = header.norms.size_bytes() + header.addresses.size_bytes();
        Ok(Self {
            size_bytes: (container.content.len() + size_of::<Self>()) as u64 + owned_bytes,
            rows: container.get_section(&rows)?,
            length_remainders: container.get_section(&length_remainders)?,
            keys: match &sections.keys {
                KeysLocation::Section(section) => {
                    Some(header.addresses.open_keys(container, section)?)
                }
                KeysLocation::Consecutive(_) => None,
            },
            header,
            dictionary,
            word_pairs,
            positions,
        })
    }

    #[inline(always)]
    pub fn prefetch_row(&self, document: u32) {
        prefetch_offset(
            &self.rows,
            document as usize * usize::from(self.header.get_row_width()) / 8,
        );
    }

    /// Returns a valid row even if the file's content is invalid.
    #[inline(always)]
    pub fn get_row(&self, document: u32) -> u32 {
        self.header.unpack_row(&self.rows, document)
    }

    #[inline(always)]
    pub fn get_address(&self, document: u32) -> RowAddress {
        self.header.addresses.get_address(self.get_row(document))
    }
}

#[cold]
pub fn create_postings_error(file: &FileRef) -> Error {
    Error::damaged_file(&file.path, "its postings are invalid")
}
