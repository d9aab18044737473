//! Decodes one file of a segment, checks it against the directory, and lists its rows.

use stagedex_core::{FileSource, Metric, Result, RowAddress, Segment};

use crate::directory::{Directory, create_directory_error, create_file_error};
use crate::list::{EXTRA_COPY_BIT, ListFormat};
use crate::metadata::SegmentMetadata;
use crate::model::VectorModel;
use crate::row_record::{get_record_bytes, read_partition};
use crate::segment_files::{
    DIRECTORY_FILE_INDEX, FIRST_PARTITION_FILE_INDEX, MODEL_FILE_INDEX, RECORD_HEADER_BYTES,
    ResidentFile,
};

/// A row is visited through the directory and its copy under its nearest centroid, and only if it has
/// a record, because a search reaches it that way.
pub fn visit_file_rows(
    segment: &Segment,
    file_index: usize,
    files: &dyn FileSource,
    visit: &mut dyn FnMut(&[RowAddress]),
) -> Result<()> {
    let (file, metadata) = (
        &segment.files[file_index],
        SegmentMetadata::decode(segment)?,
    );
    let check_file = |is_valid: bool| {
        is_valid
            .then_some(())
            .ok_or_else(|| create_file_error(file))
    };
    if file_index == MODEL_FILE_INDEX {
        return check_file(is_model_of(&VectorModel::open(file, files)?, &metadata));
    }
    let (directory, _) = Directory::load(&segment.files[DIRECTORY_FILE_INDEX], files)?;
    // No model has more groups than partitions.
    let partition_files =
        directory.locate_partition_files(segment, metadata.partition_count.saturating_mul(2))?;
    if file_index == DIRECTORY_FILE_INDEX {
        if directory
            .lists
            .iter()
            .any(|list| list.file as usize >= partition_files.len())
        {
            return Err(create_directory_error(segment));
        }
        visit(&directory.rows.unencoded_rows);
        return Ok(());
    }
    let ResidentFile { content, keys } = ResidentFile::open(file, files)?;
    if let Some(file_number) = file_index.checked_sub(partition_files.end) {
        let record_count = directory.rows.files[file_number].record_count as usize;
        let record_bytes = get_record_bytes(metadata.get_shape());
        let keys_offset = RECORD_HEADER_BYTES + record_count * record_bytes;
        check_file(keys.is_some_and(|it| {
            it.row_count() == record_count && keys_offset + it.as_bytes().len() == content.len()
        }))?;
        let mut records = content[RECORD_HEADER_BYTES..keys_offset].chunks_exact(record_bytes);
        return check_file(
            records.all(|it| (read_partition(it) as usize) < metadata.partition_count),
        );
    }
    let mut addresses = Vec::new();
    for word in list_row_words(segment, &directory, file_index, &content)? {
        let row = word & !EXTRA_COPY_BIT;
        let address = directory
            .rows
            .find_record(row)
            .and(directory.rows.find_address(row));
        check_file(address.is_some())?;
        addresses.extend(address.filter(|_| row == word));
    }
    visit(&addresses);
    Ok(())
}

pub fn is_model_of(model: &VectorModel, metadata: &SegmentMetadata) -> bool {
    (model.header.transform.dimension(), model.partition_count())
        == (metadata.dimension, metadata.partition_count)
        && (model.metric(), model.shape) == (metadata.metric, metadata.get_shape())
}

/// Returns the row number, with its [`EXTRA_COPY_BIT`], at each position of a partition file.
pub fn list_row_words(
    segment: &Segment,
    directory: &Directory,
    file_index: usize,
    content: &[u8],
) -> Result<Vec<u32>> {
    let metadata = SegmentMetadata::decode(segment)?;
    let format = ListFormat::new(metadata.get_shape(), metadata.metric == Metric::Dot);
    let lists = directory.lists.iter();
    let mut lists = Vec::from_iter(
        lists.filter(|list| list.file as usize + FIRST_PARTITION_FILE_INDEX == file_index),
    );
    lists.sort_by_key(|list| list.first_position);
    let mut words = Vec::new();
    for list in lists {
        let range = format.locate_rows(list, 0..list.row_count);
        match content.get(range.start as usize..range.end as usize) {
            Some(rows) if list.first_position as usize == words.len() => {
                words.extend(format.iterate_row_words(rows))
            }
            _ => return Err(create_file_error(&segment.files[file_index])),
        }
    }
    Ok(words)
}
