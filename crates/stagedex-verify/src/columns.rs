//! Checks of the columns that a manifest's indexes and derived files refer to.

use stagedex_core::{ColumnType, IndexKind};
use stagedex_table::{Index, Manifest};
use stagedex_vector::SegmentMetadata;

/// Returns each defect that shows without reading a file.
pub(crate) fn list_column_errors(manifest: &Manifest) -> Vec<String> {
    let ambiguous = manifest.schema.iterate_ambiguous_columns();
    let names = Vec::from_iter(ambiguous.map(|column| &column.name));
    let id_error = (!names.is_empty()).then(|| {
        format!(
            "each of the columns {names:?} has the same id as another; a restore repairs \
             that, and so does a new leader for the latest version"
        )
    });
    let indexes = manifest.indexes.iter();
    let index_errors = indexes.filter_map(|index| describe_dimension_mismatch(manifest, index));
    index_errors.chain(id_error).collect()
}

fn describe_dimension_mismatch(manifest: &Manifest, index: &Index) -> Option<String> {
    let IndexKind::Vector { column, .. } = &index.spec.kind else {
        return None;
    };
    let (_, column) = manifest.schema.find_column(column).ok()?;
    let ColumnType::Vector { dimension, .. } = column.column_type else {
        return None;
    };
    let segments = index.segments.iter();
    let metadata = segments.filter_map(|entry| SegmentMetadata::decode(&entry.segment).ok());
    let mut dimensions = metadata.map(|metadata| metadata.dimension);
    // A segment that was built without a schema has dimension 0.
    let other = dimensions.find(|&other| other != 0 && other != dimension as usize)?;
    Some(format!(
        "index {:?} has a segment of dimension {other}, but column {:?} has {dimension}; rebuild \
         the index",
        index.spec.name, column.name
    ))
}
