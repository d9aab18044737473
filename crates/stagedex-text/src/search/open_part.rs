//! The view of a part that scoring uses, whether the part is loaded or read by ranges.

use std::ops::Range;

use stagedex_core::{Error, FileRef, FileSource, Key, RangeRequest, Result};
use stagedex_index::Prefilter;

use super::deleted_rows::DeletedRows;
use super::request::TextSegment;
use crate::format::part::{
    FileKind, KeysLocation, PartHeader, PositionsLocation, TextPart, create_postings_error,
};
use crate::format::positions::PositionBytes;
use crate::format::term_group::Payload;

#[derive(Clone, Copy)]
pub struct PartLocation<'a> {
    pub segment: &'a TextSegment<'a>,
    pub segment_index: usize,
    pub file_index: usize,
}

impl<'a> PartLocation<'a> {
    pub fn file(&self) -> &'a FileRef {
        &self.segment.segment.files[self.file_index]
    }

    pub fn files(&self) -> &'a dyn FileSource {
        self.segment.context.files()
    }

    /// Returns the segment's deleted rows with their key for this part, unless it has none of them.
    pub fn find_deleted_rows(&self, header: &PartHeader) -> Option<(&'a dyn DeletedRows, u128)> {
        let rows = self.segment.deleted_rows?;
        Some((rows, rows.compute_key(&header.fragment_ordinals)?))
    }

    /// Whether one request can read from both parts.
    pub fn shares_context(&self, other: &Self) -> bool {
        std::ptr::addr_eq(self.segment.context, other.segment.context)
    }

    pub fn create_error(&self) -> Error {
        create_postings_error(self.file())
    }

    /// Returns the request for `range` of the part's positions.
    pub fn request_positions(
        &self,
        header: &PartHeader,
        range: Range<u64>,
    ) -> Result<RangeRequest<'a>> {
        let next_file = self.segment.segment.files.get(self.file_index + 1);
        let (file, offset) = match (&header.sections.positions, next_file) {
            (PositionsLocation::Section(section), _) => (self.file(), section.start),
            (PositionsLocation::NextFile, Some(file))
                if FileKind::from_file(file) == FileKind::Positions =>
            {
                (file, 0)
            }
            _ => {
                return Err(Error::damaged_file(
                    &self.file().path,
                    "it has no positions",
                ));
            }
        };
        let range = offset + range.start..offset + range.end;
        file.check_range(&range)?;
        Ok((file, range))
    }
}

#[derive(Clone, Copy)]
pub struct OpenPart<'a> {
    pub location: PartLocation<'a>,
    pub header: &'a PartHeader,
    pub loaded: Option<&'a TextPart>,
    /// Whether the documents are only some of the file's, so that no prefilter applies to them.
    pub is_excerpt: bool,
    /// For each term of the query.
    pub payloads: &'a [Option<Payload<'a>>],
    /// For each term of a phrase, if the part is not loaded.
    pub term_positions: &'a [PositionBytes],
}

impl<'a> OpenPart<'a> {
    pub fn open_prefilter(&self) -> Option<Box<dyn Prefilter + 'a>> {
        let PartLocation {
            segment,
            file_index,
            ..
        } = self.location;
        (!self.is_excerpt).then(|| segment.filter.open_prefilter(file_index))?
    }

    /// Returns the key of `document`, which is at `row`, if it needs no read.
    #[inline]
    pub fn find_key(&self, document: u32, row: u32) -> Result<Option<Key>> {
        if let Some(column) = self.loaded.and_then(|part| part.keys.as_ref()) {
            return Ok(Some(column.get_key(document as usize)));
        }
        let KeysLocation::Consecutive(first_keys) = &self.header.sections.keys else {
            return Ok(None);
        };
        let key = self.header.addresses.compute_key(first_keys, row);
        key.map(Some).ok_or_else(|| self.location.create_error())
    }

    /// Returns the positions of a term if they need no read.
    pub fn find_positions(&self, term_index: usize) -> Option<&'a PositionBytes> {
        self.term_positions
            .get(term_index)
            .or_else(|| self.loaded?.positions.as_ref())
    }
}
