//! Decodes one file of a segment, checks it against the others, and lists its rows.

use stagedex_core::{Error, FileSource, Result, RowAddress, Segment};

use super::{PartitionFile, VectorModel};
use crate::legacy::directory::{
    DIRECTORY_FILE_INDEX, Directory, FIRST_PARTITION_FILE_INDEX, List, MODEL_FILE_INDEX,
    SegmentMetadata,
};
use crate::legacy::projection::get_code_shape;
use crate::transform::{MAX_DIMENSION, get_padded_dimension};

/// Rows are visited through the directory, because a search reaches no others.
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
    let create_error = || Error::damaged_file(&file.path, "it does not fit its segment");
    let padded_dimension = get_padded_dimension(metadata.dimension.min(MAX_DIMENSION));
    let shape = get_code_shape(padded_dimension, metadata.refine_column_id.is_some());
    if file_index == MODEL_FILE_INDEX {
        let model = VectorModel::open(file, files)?;
        let is_consistent = model.header.transform.dimension() == metadata.dimension
            && model.partition_count() == metadata.partition_count
            && (model.metric(), model.shape) == (metadata.metric, shape);
        return is_consistent.then_some(()).ok_or_else(create_error);
    }
    let directory = Directory::open(&segment.files[DIRECTORY_FILE_INDEX], files)?;
    let is_in_model = |list: &List| (list.partition as usize) < metadata.partition_count;
    if directory.layouts.len() != segment.files.len() - FIRST_PARTITION_FILE_INDEX
        || !directory.lists.iter().all(is_in_model)
    {
        let path = &segment.files[DIRECTORY_FILE_INDEX].path;
        return Err(Error::damaged_file(
            path,
            "it is not this segment's directory",
        ));
    }
    let Some(file_number) = file_index.checked_sub(FIRST_PARTITION_FILE_INDEX) else {
        return Ok(());
    };
    let file = PartitionFile::open(file, files)?;
    if directory.layouts[file_number].match_shape(shape) != Some(file.layout) {
        return Err(create_error());
    }
    let addresses: Vec<_> = file.iterate_addresses().collect();
    for list in directory
        .lists
        .iter()
        .filter(|list| list.file as usize == file_number)
    {
        visit(&addresses[list.first_row as usize..list.rows().end as usize]);
    }
    Ok(())
}
