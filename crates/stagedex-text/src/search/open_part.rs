//! The view of a part that scoring uses, whether the part is loaded or read by ranges.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{Error, FileRef, FileSource, Key, RangeRequest, Result};
use stagedex_index::Prefilter;

use super::deleted_rows::DeletedRows;
use super::request::TextSegment;
use crate::format::loading::load_part;
use crate::format::part::{
    FileKind, KeysLocation, PartHeader, PositionsLocation, TextPart, create_postings_error,
};
use crate::format::positions::PositionBytes;
use crate::format::term_group::Payload;

/// A filter that passes more rows is applied only to the candidates with the highest bounds.
const MAX_PREFILTER_SELECTIVITY: f64 = 0.25;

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

    /// Loads a part of format 1, without caching it.
    pub fn convert_part(&self) -> Result<Arc<TextPart>> {
        let file = self.file();
        self.segment.context.try_grow(3 * file.content_length)?;
        load_part(file, self.files()).map(Arc::new)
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

    /// Returns the prefilter if it rejects most documents, and the estimated fraction that passes the filter.
    /// Returns `None` if no document passes.
    #[inline]
    pub fn choose_prefilter(&self) -> Option<(Option<Box<dyn Prefilter + 'a>>, f64)> {
        let filter = self.location.segment.filter;
        if filter.count_candidates() == Some(0) {
            return None;
        }
        let prefilter = self.open_prefilter();
        let max_selectivity = prefilter
            .as_ref()
            .map_or(1.0, |it| it.compute_max_selectivity());
        let selectivity = filter.selectivity().min(max_selectivity);
        let prefilter = prefilter.filter(|_| selectivity < MAX_PREFILTER_SELECTIVITY);
        (max_selectivity > 0.0).then_some((prefilter, selectivity))
    }

    /// Returns the packed row of each document, which it reads unless the part is loaded.
    pub fn load_packed_rows(&self) -> Result<Bytes> {
        if let Some(part) = self.loaded {
            return Ok(part.rows.clone());
        }
        let request = (self.location.file(), self.header.sections.rows.clone());
        Ok(self.location.files().read_ranges(&[request])?.remove(0))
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
