//! The segments and files that one search uses, whether or not they are loaded.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{FileRef, FileSource, Result, RowAddress, Segment};
use stagedex_index::{Prefilter, SearchContext, StoredKeyColumn};

use super::keys::KeySource;
use super::request::{SearchedSegment, SegmentRows};
use super::round_trips::{MAX_SMALL_FILE_BYTES, read_in_round_trips};
use crate::directory::{Directory, create_directory_error, create_file_error};
use crate::file_check::is_model_of;
use crate::list::{EXTRA_COPY_BIT, List, ListFormat};
use crate::metadata::SegmentMetadata;
use crate::model::VectorModel;
use crate::row_record::get_record_bytes;
use crate::segment_files::{
    DIRECTORY_FILE_INDEX, MODEL_FILE_INDEX, RECORD_HEADER_BYTES, ResidentFile,
};
use stagedex_index::get_file_key;

/// A segment that has selected rows.
pub struct OpenSegment<'a> {
    /// The position in [`crate::SearchScope::segments`].
    pub index: usize,
    pub segment: &'a Segment,
    pub metadata: &'a SegmentMetadata,
    pub rows: &'a dyn SegmentRows,
    /// Those of `rows` before any row was tested. Later values depend on the prefilters.
    pub selectivity: f64,
    pub candidate_count: Option<u64>,
    pub model: Arc<VectorModel>,
    pub directory: Arc<Directory>,
    pub context: &'a dyn SearchContext,
    partition_files: Range<usize>,
    record_bytes: usize,
    files: Vec<OnceCell<OpenFile<'a>>>,
}

pub struct OpenFile<'a> {
    pub file: &'a FileRef,
    pub loaded: Option<Arc<ResidentFile>>,
    pub prefilter: Option<Box<dyn Prefilter + 'a>>,
}

/// A byte range of a file.
pub type FileRange<'a> = (&'a OpenFile<'a>, Range<u64>);

impl<'a> OpenSegment<'a> {
    /// Returns `None` if the segment has no selected rows.
    pub fn open(
        index: usize,
        searched: &'a SearchedSegment<'a>,
        context: &'a dyn SearchContext,
    ) -> Result<Option<Self>> {
        let SearchedSegment {
            segment,
            metadata,
            rows,
        } = searched;
        let candidate_count = rows.count_candidates();
        let Some(directory_file) = segment
            .files
            .get(DIRECTORY_FILE_INDEX)
            .filter(|_| candidate_count != Some(0))
        else {
            return Ok(None);
        };
        let model_file = &segment.files[MODEL_FILE_INDEX];
        let model = context.get_typed_object(get_file_key(model_file), |files| {
            VectorModel::load(model_file, files)
        })?;
        if !is_model_of(&model, metadata) {
            return Err(create_file_error(model_file));
        }
        let directory = context.get_typed_object(get_file_key(directory_file), |files| {
            Directory::load(directory_file, files)
        })?;
        Ok(Some(Self {
            index,
            segment,
            metadata,
            rows: *rows,
            selectivity: rows.selectivity(),
            candidate_count,
            partition_files: directory
                .locate_partition_files(segment, model.get_group_centroids().end)?,
            record_bytes: get_record_bytes(model.shape),
            model,
            directory,
            context,
            files: segment.files.iter().map(|_| OnceCell::new()).collect(),
        }))
    }

    #[inline]
    pub fn get_list_file(&self, list: &List) -> Result<&OpenFile<'a>> {
        match self.partition_files.clone().nth(list.file as usize) {
            Some(file_index) => self.get_file(file_index),
            None => Err(create_directory_error(self.segment)),
        }
    }

    /// Returns the record file of `row`, the number of its records, and the index of that of `row`.
    #[inline]
    fn find_record(&self, row: u32) -> Result<(&OpenFile<'a>, usize, usize)> {
        let rows = &self.directory.rows;
        let (file, index) = rows
            .find_record(row)
            .ok_or_else(|| create_directory_error(self.segment))?;
        Ok((
            self.get_file(self.partition_files.end + file)?,
            rows.files[file].record_count as usize,
            index as usize,
        ))
    }

    #[inline]
    pub fn locate_record(&self, row: u32) -> Result<FileRange<'_>> {
        let (file, _, index) = self.find_record(row)?;
        Ok((
            file,
            self.get_record_offset(index)..self.get_record_offset(index + 1),
        ))
    }

    pub fn locate_key(&self, row: u32) -> Result<(KeySource<'_>, usize)> {
        let (file, row_count, index) = self.find_record(row)?;
        let source = match file.loaded.as_deref() {
            Some(ResidentFile {
                keys: Some(keys), ..
            }) if keys.row_count() == row_count => KeySource::Loaded(keys),
            Some(_) => return Err(create_file_error(file.file)),
            None => KeySource::Stored(StoredKeyColumn {
                file: file.file.clone(),
                offset: self.get_record_offset(row_count),
                row_count,
            }),
        };
        Ok((source, index))
    }

    #[inline]
    fn get_record_offset(&self, index: usize) -> u64 {
        (RECORD_HEADER_BYTES + index * self.record_bytes) as u64
    }

    /// Returns the address of each of `rows` that is selected.
    pub fn select_rows(&self, rows: impl Iterator<Item = u32>) -> Result<Vec<Option<RowAddress>>> {
        let addresses: Option<Vec<_>> = rows
            .map(|row| self.directory.rows.find_address(row))
            .collect();
        Ok(self.select_addresses(&addresses.ok_or_else(|| create_directory_error(self.segment))?))
    }

    pub fn select_addresses(&self, addresses: &[RowAddress]) -> Vec<Option<RowAddress>> {
        let mut matches = vec![false; addresses.len()];
        self.rows.test_rows(addresses, &mut matches);
        addresses
            .iter()
            .zip(matches)
            .map(|(&address, is_match)| is_match.then_some(address))
            .collect()
    }

    /// Returns the row numbers at `positions` of `list`, which are whole tiles.
    pub fn read_list_rows(
        &self,
        format: &ListFormat,
        list: &List,
        positions: Range<u32>,
    ) -> Result<Vec<u32>> {
        let (ranges, mut buffers) = (
            [(
                self.get_list_file(list)?,
                format.locate_rows(list, positions),
            )],
            Vec::new(),
        );
        let contents = read_contents(&ranges, self.context.files(), &mut buffers)?;
        Ok(format
            .iterate_row_words(contents[0])
            .map(|word| word & !EXTRA_COPY_BIT)
            .collect())
    }

    #[inline]
    fn get_file(&self, file_index: usize) -> Result<&OpenFile<'a>> {
        match self.files[file_index].get() {
            Some(file) => Ok(file),
            None => self.open_file(file_index),
        }
    }

    #[cold]
    fn open_file(&self, file_index: usize) -> Result<&OpenFile<'a>> {
        let file = &self.segment.files[file_index];
        let loaded = if file.content_length <= MAX_SMALL_FILE_BYTES {
            let load_file = |files: &dyn FileSource| {
                Ok((ResidentFile::open(file, files)?, file.content_length))
            };
            Some(
                self.context
                    .get_typed_object(get_file_key(file), load_file)?,
            )
        } else {
            self.context.find_open_file(file)
        };
        let prefilter = self
            .partition_files
            .contains(&file_index)
            .then(|| self.rows.open_prefilter(file_index))
            .flatten();
        Ok(self.files[file_index].get_or_init(|| OpenFile {
            file,
            loaded,
            prefilter,
        }))
    }
}

/// Returns the content of each of `ranges`. Those of files that are not loaded are read together,
/// and kept in `buffers`.
pub fn read_contents<'a>(
    ranges: &[FileRange<'a>],
    files: &dyn FileSource,
    buffers: &'a mut Vec<Bytes>,
) -> Result<Vec<&'a [u8]>> {
    let missing = ranges.iter().filter(|(file, _)| file.loaded.is_none());
    *buffers = read_in_round_trips(
        files,
        &Vec::from_iter(missing.map(|(file, range)| (file.file, range.clone()))),
    )?;
    let (mut buffers, mut contents) = (buffers.iter(), Vec::with_capacity(ranges.len()));
    for (file, range) in ranges {
        let content = match &file.loaded {
            Some(loaded) => loaded.content.get(range.start as usize..range.end as usize),
            None => buffers.next().map(|buffer| &buffer[..]),
        };
        contents.push(content.ok_or_else(|| create_file_error(file.file))?);
    }
    Ok(contents)
}

pub fn count_copies(segments: &[OpenSegment<'_>]) -> u64 {
    segments
        .iter()
        .map(|it| it.metadata.copy_count)
        .fold(0, u64::saturating_add)
}
