//! A part: one file with the complete inverted index of some rows.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, FileRef, FileSource, Key, Result};
use stagedex_index::{KeyColumn, StoredKeyColumn, read_stored_keys};

use super::addresses::AddressMap;
use super::container::{Container, Magic, Section};
use super::dictionary::{Dictionary, hash_term};
use super::posting_cursor::PostingCursor;
use super::posting_list::PostingList;
use crate::memory::prefetch_bytes;

pub const PART_MAGIC: Magic = *b"SDTP";

/// Covers the header of a list, and all of most lists.
const LIST_PREFETCH_BYTES: usize = 192;

#[derive(Serialize, Deserialize)]
pub struct PartFooter {
    pub hash_seed: u64,
    pub has_positions: bool,
    pub addresses: AddressMap,
    pub keys: Section,
    pub columns: Vec<ColumnFooter>,
}

#[derive(Serialize, Deserialize)]
pub struct ColumnFooter {
    pub name: String,
    pub token_count: u64,

    pub dictionary: Section,
    pub lists: Section,
}

pub enum PostingLists {
    All {
        dictionary: Dictionary,
        lists: Bytes,
    },
    /// Those of one query's terms that the column has.
    Selected(Vec<Bytes>),
}

pub enum PartKeys {
    Loaded(KeyColumn),
    Stored(StoredKeyColumn),
}

pub struct PartColumn {
    pub(super) name: String,
    pub(super) hash_seed: u64,
    pub token_count: u64,
    pub(super) lists: PostingLists,
}

impl PartColumn {
    fn open(container: &Container<'_>, footer: ColumnFooter, hash_seed: u64) -> Result<Self> {
        let lists = container.get_section(&footer.lists)?;
        let slots = container.get_section(&footer.dictionary)?;
        let dictionary = Dictionary::new(slots, lists.len() as u32);
        Ok(Self {
            name: footer.name,
            hash_seed,
            token_count: footer.token_count,
            lists: PostingLists::All { dictionary, lists },
        })
    }

    /// Starts the first cache miss of a lookup of `term`.
    pub fn prefetch_slot(&self, term: &str) {
        if let PostingLists::All { dictionary, .. } = &self.lists {
            dictionary.prefetch_slot(hash_term(term.as_bytes(), self.hash_seed));
        }
    }

    /// Starts the second cache miss of a lookup of `term`.
    pub fn prefetch_list(&self, term: &str) {
        let hash = hash_term(term.as_bytes(), self.hash_seed);
        if let PostingLists::All { dictionary, lists } = &self.lists
            && let Some(offset) = dictionary.find_offsets(hash).next()
        {
            prefetch_bytes(lists, offset, LIST_PREFETCH_BYTES);
        }
    }
}

/// One opened file of a text segment. It shares the buffer that its [`FileSource`] returned.
pub struct TextPart {
    pub(super) path: Arc<str>,
    pub(super) size_bytes: u64,
    pub(super) columns: Vec<PartColumn>,
    pub(crate) has_positions: bool,
    pub(crate) addresses: AddressMap,
    pub(super) keys: PartKeys,
}

impl TextPart {
    /// Opens `file` with one read of all of its content.
    pub fn open(file: &FileRef, files: &dyn FileSource) -> Result<Self> {
        let content = files.read_file(file)?;
        let container = Container { file, content };
        let footer: PartFooter = container.read_footer(PART_MAGIC)?;
        let keys = footer.addresses.open_keys(&container, &footer.keys)?;
        let open_column = |column| PartColumn::open(&container, column, footer.hash_seed);
        let columns = footer.columns.into_iter().map(open_column);

        Ok(Self {
            path: file.path.clone(),
            size_bytes: file.content_length,
            columns: columns.collect::<Result<_>>()?,
            has_positions: footer.has_positions,
            addresses: footer.addresses,
            keys: PartKeys::Loaded(keys),
        })
    }

    pub fn row_count(&self) -> u32 {
        self.addresses.document_count()
    }

    /// The size of the buffer that this part keeps alive. It holds little else.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub(crate) fn find_column(&self, name: &str) -> Result<&PartColumn> {
        let column = self.columns.iter().find(|column| column.name == name);
        column.ok_or_else(|| Error::internal(format!("file {} has no column {name:?}", self.path)))
    }

    pub(crate) fn find_list<'a>(
        &self,
        column: &'a PartColumn,
        term: &str,
    ) -> Result<Option<PostingList<'a>>> {
        let term = term.as_bytes();
        match &column.lists {
            PostingLists::All { dictionary, lists } => {
                for offset in dictionary.find_offsets(hash_term(term, column.hash_seed)) {
                    let list = self.decode_list(lists, offset)?;
                    if list.term == term {
                        return Ok(Some(list));
                    }
                }
                Ok(None)
            }
            PostingLists::Selected(lists) => {
                let list = lists.iter().find(|list| PostingList::has_term(list, term));
                list.map(|list| self.decode_list(list, 0)).transpose()
            }
        }
    }

    fn decode_list<'a>(&self, lists: &'a [u8], offset: usize) -> Result<PostingList<'a>> {
        let list = lists.get(offset..).and_then(PostingList::decode);
        list.ok_or_else(|| self.create_list_error())
    }

    /// Returns the key of each of `documents`. `files` is used only for the parts of excerpts.
    pub(crate) fn read_keys<'a>(
        documents: impl Iterator<Item = (&'a Self, u32)> + Clone,
        files: &dyn FileSource,
    ) -> Result<impl Iterator<Item = Key>> {
        let stored = documents
            .clone()
            .filter_map(|(part, row)| match &part.keys {
                PartKeys::Loaded(_) => None,
                PartKeys::Stored(column) => Some((column, row as usize)),
            });
        let mut stored = read_stored_keys(&stored.collect::<Vec<_>>(), files)?.into_iter();
        Ok(documents.filter_map(move |(part, row)| match &part.keys {
            PartKeys::Loaded(column) => Some(column.get_key(row as usize)),
            PartKeys::Stored(_) => stored.next(),
        }))
    }

    /// Fails if `cursor` met invalid data.
    pub(crate) fn check_cursor(&self, cursor: &PostingCursor<'_>) -> Result<()> {
        match cursor.is_damaged() {
            true => Err(self.create_list_error()),
            false => Ok(()),
        }
    }

    /// Decodes every posting and checks the total against each column's token count.
    pub(crate) fn verify_postings(&self) -> Result<()> {
        let mut positions = Vec::new();
        for column in &self.columns {
            let mut token_count = 0;
            let PostingLists::All { dictionary, lists } = &column.lists else {
                unreachable!("an excerpt is never verified");
            };
            for offset in dictionary.list_offsets() {
                let list = self.decode_list(lists, offset)?;
                let (mut cursor, mut target) = (PostingCursor::new(list, self.row_count()), 0);
                while let Some(block_end) = cursor.seek_block(target) {
                    let Some(first) = cursor.seek_document(target) else {
                        break;
                    };
                    let postings = cursor.read_postings(block_end);
                    let (count, last) = postings.fold((0, first), |(sum, _), posting| {
                        (sum + u64::from(posting.frequency), posting.document)
                    });
                    token_count += count;
                    if token_count > column.token_count {
                        return Err(self.create_list_error());
                    }
                    // Any bits are a valid position, so it is enough to read the block's last.
                    if self.has_positions {
                        cursor.seek_document(last);
                        cursor.read_positions(&mut positions);
                    }
                    target = block_end;
                }
                self.check_cursor(&cursor)?;
            }
            if token_count != column.token_count {
                return Err(self.create_list_error());
            }
        }
        Ok(())
    }

    pub(super) fn create_list_error(&self) -> Error {
        Error::damaged_file(&self.path, "a posting list is invalid")
    }
}
