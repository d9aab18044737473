//! The description of a table version.

use stagedex_core::{Column, ColumnType, IndexKind, IndexSpec};
use stagedex_table::{Index, Manifest};
use stagedex_vector::{Calibration, SegmentMetadata};

use crate::{ColumnDescription, IndexDescription, TableDescription};

/// Describes the version `manifest` of the table `name`.
pub fn describe_manifest(name: &str, manifest: &Manifest) -> TableDescription {
    let indexes = manifest.indexes.iter();
    TableDescription {
        name: name.into(),
        version: manifest.version.number,
        key: manifest.schema.key.clone(),
        auto_index: manifest.auto_index,
        replica_count: manifest.replica_count,
        row_count: manifest.count_live_rows(),
        schema: manifest
            .schema
            .columns
            .iter()
            .map(describe_column)
            .collect(),
        widening_columns: Some(
            (manifest.schema.columns.iter())
                .filter(|column| column.can_widen)
                .map(|column| (column.name.clone(), column.widening_limits))
                .collect(),
        ),
        inferred_partition_columns: (manifest.schema.columns.iter())
            .filter(|column| column.is_inferred_partition)
            .map(|column| column.name.clone())
            .collect(),
        indexes: indexes
            .map(|index| describe_index(manifest, index))
            .collect(),
    }
}

/// Returns the columns that an index of `kind` reads, apart from the key.
pub fn get_indexed_columns(kind: &IndexKind) -> &[String] {
    match kind {
        IndexKind::Vector { column, .. } | IndexKind::Scalar { column } => {
            std::slice::from_ref(column)
        }
        IndexKind::Text { columns, .. } => columns,
    }
}

pub fn describe_column(column: &Column) -> ColumnDescription {
    let (column_type, dimension) = match &column.column_type {
        ColumnType::Text => ("string", None),
        ColumnType::Vector { dimension, .. } => ("vector", Some(*dimension)),
        ColumnType::Arrow(name) => (name.as_str(), None),
    };
    ColumnDescription {
        name: column.name.clone(),
        column_type: column_type.into(),
        dimension,
    }
}

/// Returns a description that has only the fields of the definition.
fn describe_definition(spec: &IndexSpec) -> IndexDescription {
    let common = IndexDescription {
        name: spec.name.clone(),
        columns: get_indexed_columns(&spec.kind).to_vec(),
        ..IndexDescription::default()
    };
    match spec.kind.clone() {
        IndexKind::Vector {
            column,
            metric,
            partition_count,
            quantizer,
            target_recall,
        } => IndexDescription {
            index_type: "vector".into(),
            column: Some(column),
            metric: Some(metric),
            partition_count,
            quantizer,
            target_recall,
            ..common
        },
        IndexKind::Text {
            positions,
            tokenizer_version,
            ..
        } => IndexDescription {
            index_type: "text".into(),
            tokenizer: spec.kind.tokenizer().map(Into::into),
            positions: Some(positions),
            tokenizer_version: Some(tokenizer_version),
            ..common
        },
        IndexKind::Scalar { column } => IndexDescription {
            index_type: "scalar".into(),
            column: Some(column),
            ..common
        },
    }
}

/// Returns the calibration that stands for a vector index.
pub fn find_calibration(index: &Index) -> Option<Calibration> {
    let is_vector = matches!(index.spec.kind, IndexKind::Vector { .. });
    let segments = index.segments.iter().filter(|_| is_vector);
    let decoded = segments.map(|it| SegmentMetadata::decode(&it.segment).ok());
    SegmentMetadata::summarize_calibrations(&decoded.collect::<Option<Vec<_>>>()?)
}

fn describe_index(manifest: &Manifest, index: &Index) -> IndexDescription {
    let uncovered = manifest.list_uncovered_fragments(index);
    let unindexed_row_count = uncovered.iter().map(|f| f.count_live_rows()).sum();
    let mut files: Vec<_> = index.iterate_files().collect();
    files.sort_unstable();
    files.dedup();
    let calibration = find_calibration(index);
    let describe_recall = |recall: Option<f32>| {
        let rounded = recall.map(|it| (f64::from(it) * 1000.0).round() / 1000.0);
        matches!(index.spec.kind, IndexKind::Vector { .. }).then_some(rounded)
    };
    IndexDescription {
        measured_recall: describe_recall(calibration.and_then(|it| it.recall)),
        measured_query_recall: describe_recall(
            calibration.and_then(|it| Some(it.sampled_queries?.recall)),
        ),
        is_default: manifest.is_default_index(index),
        build_id: index.build_id.to_string(),
        indexed_row_count: manifest.count_live_rows() - unindexed_row_count,
        unindexed_row_count,
        size_bytes: files.iter().map(|file| file.size_bytes).sum(),
        segment_count: index.segments.len() as u64,
        ..describe_definition(&index.spec)
    }
}
