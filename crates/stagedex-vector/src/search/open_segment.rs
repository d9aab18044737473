//! The segments and files that one search uses, whether or not they are loaded.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{
    FileRef, FileSource, RangeRequest, Result, RowAddress, Segment, prefetch_pages,
};
use stagedex_index::{Prefilter, SearchContext, StoredKeyColumn};

use super::keys::KeySource;
use super::request::{SearchedSegment, SegmentRows};
use super::round_trips::{MAX_SMALL_FILE_BYTES, read_in_round_trips};
use crate::directory::{Directory, create_directory_error, create_file_error};
use crate::file_check::is_model_of;
use crate::list::{EXTRA_COPY_BIT, List, ListFormat};
use crate::metadata::SegmentMetadata;
use crate::model::VectorModel;
use crate::row_record::{get_record_bytes, read_partition};
use crate::segment_files::{
    DIRECTORY_FILE_INDEX, MODEL_FILE_INDEX, RECORD_HEADER_BYTES, ResidentFile,
};
use crate::simd::prefetch_unaligned;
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
    uses_file_references: bool,
    files: Vec<OnceCell<OpenFile<'a>>>,
}

pub struct OpenFile<'a> {
    pub file: &'a FileRef,
    pub loaded: Option<Arc<ResidentFile>>,
    pub prefilter: Option<Box<dyn Prefilter + 'a>>,
}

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
        let model = load_model(segment, metadata, context)?;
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
            uses_file_references: directory.file_references.start_search(),
            model,
            directory,
            context,
            files: segment.files.iter().map(|_| OnceCell::new()).collect(),
        }))
    }

    /// Returns whether the segment was written after the build that trained its model.
    #[inline]
    pub fn is_appended(&self) -> bool {
        self.metadata.marked_row_count.is_none()
    }

    /// Returns whether there is neither a filter nor a deleted row.
    #[inline]
    pub fn selects_all_rows(&self) -> bool {
        self.candidate_count.is_none() && self.selectivity >= 1.0
    }

    #[inline(always)]
    pub fn get_list_file(&self, list: &List) -> Result<&OpenFile<'a>> {
        match self.partition_files.start + list.file as usize {
            file_index if file_index < self.partition_files.end => self.get_file(file_index),
            _ => Err(create_directory_error(self.segment)),
        }
    }

    /// Returns the number of the record file of `row`, and starts to load what finds its record.
    #[inline(always)]
    fn find_record_file(&self, row: u32) -> Result<usize> {
        let file = self.directory.record_files.find_file(row);
        let rows = self.directory.rows.files.get(file);
        rows.ok_or_else(|| create_directory_error(self.segment))?
            .prefetch_row(row);
        Ok(file)
    }

    /// Returns the record file `file`, and the index of the record of `row` in it.
    #[inline(always)]
    fn find_record(&self, file: usize, row: u32) -> Result<(&OpenFile<'a>, usize)> {
        let index = self.directory.rows.files[file]
            .find_record(row)
            .ok_or_else(|| create_directory_error(self.segment))?;
        Ok((
            self.get_file(self.partition_files.end + file)?,
            index as usize,
        ))
    }

    pub fn locate_key(&self, row: u32) -> Result<(KeySource<'_>, usize)> {
        let file = self.find_record_file(row)?;
        let row_count = self.directory.rows.files[file].record_count as usize;
        let (file, index) = self.find_record(file, row)?;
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
        let (mut batch, mut buffers) = (ContentBatch::with_capacity(1), Vec::new());
        batch.push_range(
            self.get_list_file(list)?,
            format.locate_rows(list, positions),
        )?;
        let contents = batch.read_contents(self.context.files(), &mut buffers)?;
        Ok(format
            .iterate_row_words(contents[0])
            .map(|word| word & !EXTRA_COPY_BIT)
            .collect())
    }

    #[inline(always)]
    fn get_file(&self, file_index: usize) -> Result<&OpenFile<'a>> {
        match self.files[file_index].get() {
            Some(file) => Ok(file),
            None => self.open_file(file_index),
        }
    }

    /// Returns `None` if the file is large and not loaded.
    fn find_loaded_file(&self, file_index: usize) -> Result<Option<Arc<ResidentFile>>> {
        let (file, references) = (
            &self.segment.files[file_index],
            &self.directory.file_references,
        );
        if self.uses_file_references
            && let Some(loaded) = references.find_file(&self.segment.files, file_index)
        {
            return Ok(Some(loaded));
        }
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
        if let Some(loaded) = &loaded {
            references.insert_file(&self.segment.files, file_index, loaded);
        }
        Ok(loaded)
    }

    #[cold]
    fn open_file(&self, file_index: usize) -> Result<&OpenFile<'a>> {
        let (file, loaded) = (
            &self.segment.files[file_index],
            self.find_loaded_file(file_index)?,
        );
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

/// `segment` must have vectors.
pub fn load_model(
    segment: &Segment,
    metadata: &SegmentMetadata,
    context: &dyn SearchContext,
) -> Result<Arc<VectorModel>> {
    let model_file = &segment.files[MODEL_FILE_INDEX];
    let model = context.get_typed_object(get_file_key(model_file), |files| {
        VectorModel::load(model_file, files)
    })?;
    if !is_model_of(&model, metadata) {
        return Err(create_file_error(model_file));
    }
    Ok(model)
}

/// Collects the contents of ranges. Those of files that are not loaded are read together at the end.
pub struct ContentBatch<'a> {
    contents: Vec<&'a [u8]>,
    /// For each of `requests`, its index in `contents`.
    indexes: Vec<usize>,
    requests: Vec<RangeRequest<'a>>,
}

impl<'a> ContentBatch<'a> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            contents: Vec::with_capacity(capacity),
            indexes: Vec::new(),
            requests: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn push_range(&mut self, file: &'a OpenFile<'_>, range: Range<u64>) -> Result<()> {
        let content = match &file.loaded {
            Some(loaded) => loaded
                .content
                .get(range.start as usize..range.end as usize)
                .ok_or_else(|| create_file_error(file.file))?,
            None => {
                self.indexes.push(self.contents.len());
                self.requests.push((file.file, range));
                &[]
            }
        };
        self.contents.push(content);
        Ok(())
    }

    /// Returns the content of each range, and keeps those that it reads in `buffers`.
    pub fn read_contents(
        mut self,
        files: &dyn FileSource,
        buffers: &'a mut Vec<Bytes>,
    ) -> Result<Vec<&'a [u8]>> {
        *buffers = read_in_round_trips(files, &self.requests)?;
        for (index, buffer) in self.indexes.into_iter().zip(buffers) {
            self.contents[index] = buffer;
        }
        Ok(self.contents)
    }
}

/// Returns the record of each of `rows`, and whether any was in a file that is not loaded. It keeps
/// those in `buffers`. The segments must share a model.
pub fn read_records<'a, 'b: 'a>(
    rows: impl ExactSizeIterator<Item = (&'a OpenSegment<'b>, u32)> + Clone,
    buffers: &'a mut Vec<Bytes>,
) -> Result<(Vec<&'a [u8]>, bool)> {
    let Some((first_segment, _)) = rows.clone().next() else {
        return Ok((Vec::new(), false));
    };
    let (mut files, mut batch) = (vec![0; rows.len()], ContentBatch::with_capacity(rows.len()));
    for ((segment, row), file) in rows.clone().zip(&mut files) {
        *file = segment.find_record_file(row)?;
    }
    let record_bytes = first_segment.record_bytes;
    for ((segment, row), &file) in rows.clone().zip(&files) {
        let (file, index) = segment.find_record(file, row)?;
        let start = first_segment.get_record_offset(index);
        batch.push_range(file, start..start + record_bytes as u64)?;
    }
    let is_reading = !batch.requests.is_empty();
    let records = batch.read_contents(first_segment.context.files(), buffers)?;
    prefetch_pages(records.iter().copied());
    for record in &records {
        prefetch_unaligned(record);
    }
    let partition_count = first_segment.model.partition_count();
    let is_damaged = |record: &&[u8]| read_partition(record) as usize >= partition_count;
    if let Some(index) = records.iter().position(is_damaged)
        && let Some((segment, row)) = { rows }.nth(index)
    {
        return Err(create_file_error(
            segment.find_record(files[index], row)?.0.file,
        ));
    }
    Ok((records, is_reading))
}

pub fn count_copies(segments: &[OpenSegment<'_>]) -> u64 {
    segments
        .iter()
        .map(|it| it.metadata.copy_count)
        .fold(0, u64::saturating_add)
}
