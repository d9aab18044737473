//! Reads and searches segments of storage formats 1 and 2, until they are rebuilt.
//!
//! Their codes ignore what the projection drops, so this search has many rules that keep their
//! recall. Nothing writes these formats, and only the entry points of the crate call this module.

mod calibration;
mod directory;
mod file_check;
mod kernels;
mod layout;
mod model;
mod partition_file;
mod projection;
mod quantizer;
mod search;

use std::sync::Arc;

use stagedex_core::{FileRef, FileSource, Result, RowAddress, Segment};
use stagedex_index::SharedObject;

use self::directory::Directory;
pub use self::directory::SegmentMetadata;
pub use self::file_check::visit_file_rows;
use self::model::VectorModel;
use self::partition_file::PartitionFile;
pub use self::search::cost::estimate_segment_nanoseconds;
pub use self::search::row_positions::RowPositions;
pub use self::search::search_segments;
use crate::segment_files::{DIRECTORY_FILE_NAME, MODEL_FILE_NAME};

pub fn is_legacy_file(file: &FileRef) -> bool {
    file.format_version <= 2
}

pub fn decode_metadata(segment: &Segment) -> Result<crate::SegmentMetadata> {
    let legacy = SegmentMetadata::decode(segment)?;
    let (calibration, parameters) = (legacy.calibration, legacy.calibration.parameters);
    Ok(crate::SegmentMetadata {
        dimension: legacy.dimension,
        metric: legacy.metric,
        is_projected: legacy.refine_column_id.is_some(),
        partition_count: legacy.partition_count,
        model_row_count: legacy.model_row_count,
        centroid_distance: calibration.centroid_distance,
        row_count: search::cost::count_rows(segment, &legacy),
        copy_count: search::cost::count_rows(segment, &legacy),
        marked_row_count: None,
        calibration: crate::Calibration {
            sampled_queries: None,
            inherited_widening: None,
            max_usual_hit_distance: None,
            target_recall: parameters.target_recall,
            scanned_fraction: calibration.scanned_fraction,
            shard_count: parameters.shard_count,
            max_crowding: parameters.max_crowding,
            has_undecided_queries: legacy.query_statistics.has_undecided_queries,
            recall: calibration.recall,
        },
        legacy: Some(legacy),
    })
}

/// See [`stagedex_index::IndexType::open_file`].
pub fn open_file(file: &FileRef, files: &dyn FileSource) -> Result<(SharedObject, u64)> {
    if file.path.ends_with(MODEL_FILE_NAME) {
        let model = VectorModel::open(file, files)?;
        let size_bytes = file.content_length + model.heap_bytes() as u64;
        // The first queries would otherwise build these.
        for group in 0..model.group_count() {
            model.get_group_matrix(group);
        }
        return Ok((Arc::new(model), size_bytes));
    }
    if file.path.ends_with(DIRECTORY_FILE_NAME) {
        let directory = Directory::open(file, files)?;
        let size_bytes = directory.heap_bytes() as u64;
        return Ok((Arc::new(directory), size_bytes));
    }
    Ok((
        Arc::new(PartitionFile::open(file, files)?),
        file.content_length,
    ))
}

/// Returns the address at each position of a result of [`open_file`].
pub fn list_addresses(open_file: &SharedObject) -> Vec<RowAddress> {
    let file = open_file.downcast_ref::<PartitionFile>();
    file.map_or_else(Vec::new, |file| file.iterate_addresses().collect())
}
