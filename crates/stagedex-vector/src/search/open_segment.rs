//! The segments and partition files that one search uses, whether or not they are loaded.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{
    BUFFER_ALIGNMENT, Error, FileRef, FileSource, RangeRequest, Result, RowAddress, Segment,
    copy_aligned, split_by_bytes,
};
use stagedex_index::{AllRows, Prefilter, RowFilter, SearchContext};

use crate::VectorIndex;
use crate::directory::{
    DIRECTORY_FILE_INDEX, Directory, FIRST_PARTITION_FILE_INDEX, MODEL_FILE_INDEX, SegmentMetadata,
};
use crate::layout::{Layout, Sections};
use crate::model::VectorModel;
use crate::partition_file::PartitionFile;

/// A partition file up to this size is loaded whole, which takes no longer than reading ranges.
const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
/// A range from the store holds the memory of whole blocks of about this size.
const STORE_BLOCK_BYTES: u64 = 64 << 10;
/// Bounds the blocks of one round trip.
const MAX_ROUND_TRIP_BYTES: u64 = 24 << 20;

/// A segment that has rows.
pub struct OpenSegment<'a> {
    /// The position in [`super::SearchScope::segments`].
    pub index: usize,
    pub segment: &'a Segment,
    pub filter: &'a dyn RowFilter,
    pub metadata: SegmentMetadata,
    pub model: Arc<VectorModel>,
    pub directory: Arc<Directory>,
    /// Whether a file may have a prefilter, which only some nodes hold.
    pub uses_prefilter: bool,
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
    /// That of `filter` when the file was opened.
    pub selectivity: f64,
    pub prefilter: Option<Box<dyn Prefilter + 'a>>,
    /// Whether so many candidates fail `filter` that it is tested before their codes are read.
    pub is_filter_first: bool,
}

impl<'a> OpenFile<'a> {
    /// Returns a file of no segment, all of whose rows are selected.
    pub fn from_loaded(file: &'a FileRef, loaded: PartitionFile) -> Self {
        Self {
            segment_index: 0,
            file,
            layout: loaded.layout,
            sections: loaded.layout.locate_sections(),
            loaded: Some(Arc::new(loaded)),
            filter: &AllRows,
            selectivity: 1.0,
            prefilter: None,
            is_filter_first: false,
        }
    }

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
            uses_prefilter: true,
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
        let selectivity = self.filter.selectivity();
        let prefilter = self
            .uses_prefilter
            .then(|| self.filter.open_prefilter(file_index))
            .flatten();
        Ok(OpenFile {
            segment_index: self.index,
            file,
            layout,
            sections: layout.locate_sections(),
            loaded,
            filter: self.filter,
            selectivity,
            is_filter_first: prefilter.is_none() && selectivity < 0.5,
            prefilter,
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
        let requests: Vec<_> = requests.collect();
        if requests.is_empty() {
            return Ok(Self(Vec::new()));
        }
        let round_trips = plan_round_trips(&requests);
        if round_trips.len() == 1 {
            return files.read_ranges(&requests).map(Self);
        }
        let mut buffers = vec![Bytes::new(); requests.len()];
        for indexes in round_trips {
            let batch = Vec::from_iter(indexes.iter().map(|&index| requests[index].clone()));
            for (index, content) in indexes.into_iter().zip(files.read_ranges(&batch)?) {
                // The copy releases the blocks, and keeps the alignment that the range has in its file.
                let offset = requests[index].1.start as usize % BUFFER_ALIGNMENT;
                let padding = Bytes::from_static(&[0; BUFFER_ALIGNMENT][..offset]);
                buffers[index] = copy_aligned(&[padding, content]).slice(offset..);
            }
        }
        Ok(Self(buffers))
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

/// Groups the indexes of `requests`, so that the blocks of each group fit `MAX_ROUND_TRIP_BYTES`.
pub fn plan_round_trips(requests: &[RangeRequest<'_>]) -> Vec<Vec<usize>> {
    let mut indexes = Vec::from_iter(0..requests.len());
    indexes.sort_by_key(|&index| {
        (
            std::ptr::from_ref(requests[index].0),
            requests[index].1.start,
        )
    });
    let (mut sizes, mut previous) = (Vec::with_capacity(indexes.len()), None);
    for index in indexes {
        let (file, range) = &requests[index];
        let gap_bytes = match previous.replace((*file, range.end)) {
            Some((other, end)) if std::ptr::eq(other, *file) => range.start.saturating_sub(end),
            _ => STORE_BLOCK_BYTES,
        };
        sizes.push((
            index,
            gap_bytes.min(STORE_BLOCK_BYTES) + range.end - range.start,
        ));
    }
    split_by_bytes(&sizes, MAX_ROUND_TRIP_BYTES, |&(_, bytes)| bytes)
        .map(|group| group.iter().map(|&(index, _)| index).collect())
        .collect()
}

#[cfg(test)]
mod tests {
    use stagedex_core::MemoryFiles;

    use super::*;

    #[test]
    fn scattered_ranges_take_more_round_trips_than_adjacent_ones() {
        let file = MemoryFiles::default().insert("partition", &[]);
        for (stride_bytes, expected_count) in [(64, 1), (1 << 20, 3)] {
            let starts = (0..1000).rev().map(|index| index * stride_bytes);
            let requests = Vec::from_iter(starts.map(|start| (&file, start..start + 64)));
            let round_trips = plan_round_trips(&requests);
            assert_eq!(round_trips.len(), expected_count);
            assert!(round_trips.into_iter().flatten().eq((0..1000).rev()));
        }
    }
}
