//! The segments and partition files that one search uses, whether or not they are loaded.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{Error, FileRef, FileSource, Result, RowAddress, Segment};
use stagedex_index::{RowFilter, SearchContext};

use crate::VectorIndex;
use crate::legacy::directory::{
    DIRECTORY_FILE_INDEX, Directory, FIRST_PARTITION_FILE_INDEX, MODEL_FILE_INDEX, SegmentMetadata,
};
use crate::legacy::layout::{Layout, Sections};
use crate::legacy::model::VectorModel;
use crate::legacy::partition_file::PartitionFile;
use crate::search::round_trips::{MAX_SMALL_FILE_BYTES, read_in_round_trips};

/// A segment that has rows.
pub struct OpenSegment<'a> {
    /// The position in [`super::SearchScope::segments`].
    pub index: usize,
    pub segment: &'a Segment,
    pub filter: &'a dyn RowFilter,
    pub metadata: SegmentMetadata,
    pub model: Arc<VectorModel>,
    pub directory: Arc<Directory>,

    context: &'a dyn SearchContext,
    files: Vec<OnceCell<Box<OpenFile<'a>>>>,
}

pub struct OpenFile<'a> {
    pub segment_index: usize,
    pub file: &'a FileRef,
    pub layout: Layout,
    pub sections: Sections,
    pub loaded: Option<Arc<PartitionFile>>,
    pub filter: &'a dyn RowFilter,

    /// Whether so many candidates fail `filter` that it is tested before their codes are read.
    pub is_filter_first: bool,
}

impl<'a> OpenFile<'a> {
    pub fn read_addresses(&self, files: &dyn FileSource) -> Result<Vec<RowAddress>> {
        self.read_row_addresses(&self.layout.all_rows(), files)
    }

    /// Returns the addresses of those of `rows` that pass the filter.
    pub fn select_addresses(
        &self,
        rows: Range<u32>,
        files: &dyn FileSource,
    ) -> Result<Vec<RowAddress>> {
        let mut addresses =
            self.read_row_addresses(&(rows.start as usize..rows.end as usize), files)?;
        let mut matches = vec![false; addresses.len()];
        self.filter.test_rows(&addresses, &mut matches);
        let mut matches = matches.into_iter();
        addresses.retain(|_| matches.next() == Some(true));
        Ok(addresses)
    }

    fn read_row_addresses(
        &self,
        rows: &Range<usize>,
        files: &dyn FileSource,
    ) -> Result<Vec<RowAddress>> {
        let range = self.layout.find_details(rows);
        let batch = RangeBatch::read(files, [(self, range.clone())].into_iter(), |_, it| it)?;
        let content = batch.create_cursor().take_range(self, range);
        let starts = (0..content.len()).step_by(self.layout.get_details_bytes());
        Ok(starts
            .map(|start| self.layout.decode_address(&content[start..]))
            .collect())
    }
}

impl<'a> OpenSegment<'a> {
    /// Returns `None` if `segment` has no rows.
    pub fn open(
        index: usize,
        segment: &'a Segment,
        metadata: SegmentMetadata,
        filter: &'a dyn RowFilter,
        context: &'a dyn SearchContext,
    ) -> Result<Option<Self>> {
        let Some(directory_file) = segment.files.get(DIRECTORY_FILE_INDEX) else {
            return Ok(None);
        };
        let model_file = &segment.files[MODEL_FILE_INDEX];
        let model: Arc<VectorModel> = context.get_open_file(&VectorIndex, model_file)?;
        let dimension = model.header.transform.dimension();
        if (dimension, model.metric()) != (metadata.dimension, metadata.metric) {
            let cause = "it is not this segment's model";
            return Err(Error::damaged_file(&model_file.path, cause));
        }
        let directory: Arc<Directory> = context.get_open_file(&VectorIndex, directory_file)?;
        let file_count = segment.files.len() - FIRST_PARTITION_FILE_INDEX;
        let last_partition = directory.lists.last().map(|list| list.partition as usize);
        if directory.layouts.len() != file_count
            || last_partition.is_none_or(|last| last >= model.partition_count())
        {
            let cause = "it is not this segment's directory";
            return Err(Error::damaged_file(&directory_file.path, cause));
        }
        Ok(Some(Self {
            index,
            segment,
            filter,
            metadata,
            model,
            directory,

            context,
            files: (0..file_count).map(|_| OnceCell::new()).collect(),
        }))
    }

    pub fn file_count(&self) -> u32 {
        self.files.len() as u32
    }

    /// `file_number` counts partition files only.
    #[inline]
    pub fn get_file(&self, file_number: u32) -> Result<&OpenFile<'a>> {
        let cell = &self.files[file_number as usize];
        if let Some(file) = cell.get() {
            return Ok(file);
        }
        let file = self.open_file(file_number as usize)?;
        Ok(cell.get_or_init(|| Box::new(file)))
    }

    fn open_file(&self, file_number: usize) -> Result<OpenFile<'a>> {
        let file_index = FIRST_PARTITION_FILE_INDEX + file_number;
        let file = &self.segment.files[file_index];
        let create_error = || Error::damaged_file(&file.path, "it is not this segment's file");
        let shape = self.model.shape;
        let layout = self.directory.layouts[file_number]
            .match_shape(shape)
            .ok_or_else(create_error)?;
        let loaded: Option<Arc<PartitionFile>> = if file.content_length <= MAX_SMALL_FILE_BYTES {
            Some(self.context.get_open_file(&VectorIndex, file)?)
        } else {
            self.context.find_open_file(file)
        };
        if loaded
            .as_ref()
            .is_some_and(|it| it.layout.match_shape(shape) != Some(layout))
        {
            return Err(create_error());
        }

        Ok(OpenFile {
            segment_index: self.index,
            file,
            layout,
            sections: layout.locate_sections(),
            loaded,
            filter: self.filter,
            is_filter_first: self.filter.selectivity() < 0.5,
        })
    }
}

/// The ranges of a batch that are in files that are not loaded.
pub struct RangeBatch(Vec<Bytes>);

/// Returns the ranges of a [`RangeBatch`], which must be asked for in the order of its requests.
pub struct RangeCursor<'a>(std::slice::Iter<'a, Bytes>);

impl RangeBatch {
    /// Reads `find_range` of each item whose file is not loaded, in as few round trips as fit memory.
    pub fn read<'a, 'b: 'a, T>(
        files: &dyn FileSource,
        items: impl Iterator<Item = (&'a OpenFile<'b>, T)>,
        find_range: impl Fn(&Layout, T) -> Range<u64>,
    ) -> Result<Self> {
        let missing = items.filter(|(file, _)| file.loaded.is_none());
        let requests = missing.map(|(file, item)| (file.file, find_range(&file.layout, item)));
        read_in_round_trips(files, &Vec::from_iter(requests)).map(Self)
    }

    pub fn create_cursor(&self) -> RangeCursor<'_> {
        RangeCursor(self.0.iter())
    }
}

impl<'a> RangeCursor<'a> {
    #[inline]
    pub fn take_range(&mut self, file: &'a OpenFile<'_>, range: Range<u64>) -> &'a [u8] {
        match &file.loaded {
            Some(loaded) => &loaded.content()[range.start as usize..range.end as usize],
            None => self.0.next().expect("the batch has read this range"),
        }
    }
}
