//! The change that each kind of writer commits.

use bytes::Bytes;
use stagedex_core::{
    ColumnType, DeletionFile, FileRef, FragmentId, IndexKind, IndexSpec, MemoryFiles, RowAddress,
    Schema, Segment,
};
use stagedex_table::*;

use crate::state::{State, TABLE};

/// The version that every run starts from, and that a restore or a pin names.
pub const INITIAL_VERSION: u64 = 2;
/// A restore by this writer restores only the indexes, of `INDEXED_VERSION`.
pub const INDEX_RESTORE_WRITER: usize = 5;
const INDEXED_VERSION: u64 = 4;
/// The metadata of a segment that was built while the row of its fragment was deleted.
pub const OMITTED_ROW: Bytes = Bytes::from_static(b"omitted");

fn create_file(id: TransactionId) -> FileRef {
    MemoryFiles::default().insert(&TableLayout::new(TABLE).get_file_path(id, "0"), &[])
}

/// Returns one row. All rows have the same key.
fn create_rows(id: TransactionId) -> NewRows {
    NewRows {
        schema: Schema::new("id").with_columns([("id", ColumnType::Text)]),
        fragments: vec![NewFragment {
            file: create_file(id),
            row_count: 1,
            column_bytes: vec![1],
            key_range: None,
            has_sorted_keys: false,
            derived_files: Vec::new(),
        }],
        segments: Vec::new(),
    }
}

/// Returns a segment that shares the model of `index`, and whose metadata names that model's build.
fn create_row_segments(id: TransactionId, index: &Index) -> RowSegments {
    let model_file = index.iterate_files().next().cloned();
    RowSegments {
        index_name: index.spec.name.clone(),
        build_id: index.build_id,
        segments: vec![Segment {
            fragment_ids: [0].into(),
            files: model_file.into_iter().chain([create_file(id)]).collect(),
            metadata: index.build_id.to_string().into(),
            ..Segment::default()
        }],
    }
}

/// The segment of a build covers the fragment `indexed_id`.
pub fn create_change(
    state: &State,
    transaction: &Transaction,
    index_name: &str,
    indexed_id: Option<FragmentId>,
    evaluated: Option<&Manifest>,
) -> Option<Change> {
    let (id, file) = (transaction.id, create_file(transaction.id));
    Some(match transaction.operation {
        Operation::Create => Change::Create {
            schema: stagedex_core::Schema::new("id"),
            auto_index: true,
        },
        Operation::Append => Change::Append(NewRows {
            segments: evaluated
                .iter()
                .flat_map(|manifest| &manifest.indexes)
                .map(|index| create_row_segments(id, index))
                .collect(),
            ..create_rows(id)
        }),
        // A merge that trains a new model, so that the index no longer has the old one's file.
        Operation::AutoIndex => {
            let index = evaluated?.indexes.first()?;
            Change::AutoIndex(vec![IndexUpdate {
                name: index.spec.name.clone(),
                build_id: index.build_id,
                replaced_segments: index.segments.iter().map(|entry| entry.id).collect(),
                new_segments: vec![Segment {
                    fragment_ids: index.compute_coverage(),
                    files: vec![file],
                    ..Segment::default()
                }],
                derived_files: Vec::new(),
            }])
        }
        Operation::AddColumn => Change::AddColumn {
            name: "added".into(),
            column_type: ColumnType::Text,
        },
        operation @ (Operation::Upsert | Operation::Update | Operation::Delete) => {
            let adds_row = operation == Operation::Upsert
                || (operation == Operation::Update && !evaluated?.fragments.is_empty());
            let deletions = evaluated?.fragments.iter().map(|fragment| {
                let (file, rows) = (file.clone(), RowAddress::new(fragment.id, 0).into());
                (fragment.id, DeletionFile::new(file, rows))
            });
            Change::Update(RowUpdate {
                evaluated_version: evaluated?.version.number,
                derived_files: Vec::new(),
                new_rows: adds_row.then(|| create_rows(id)),
                deletions: deletions.collect(),
                row_count: 1,
            })
        }
        Operation::Build => Change::Build(vec![NewIndex {
            spec: IndexSpec {
                name: index_name.into(),
                kind: IndexKind::Scalar {
                    column: "id".into(),
                },
            },
            segments: vec![Segment {
                fragment_ids: indexed_id.into_iter().collect(),
                files: vec![file],
                metadata: match evaluated {
                    Some(base) if base.find_fragment(0).is_none() => OMITTED_ROW,
                    _ => Bytes::new(),
                },
                ..Segment::default()
            }],
            derived_files: Vec::new(),
        }]),
        Operation::Restore if id.request_id == INDEX_RESTORE_WRITER as u64 => {
            let source = state.find_manifest(state.head.resolve_version(INDEXED_VERSION).ok()?)?;
            let revived = evaluated?.list_possibly_revived_fragments(source);
            let revived_ids = revived.iter().map(|(fragment, _)| fragment.id).collect();
            Change::RestoreIndexes(IndexRestore::new(source, evaluated?, &revived_ids))
        }
        Operation::Restore => Change::Restore {
            version: INITIAL_VERSION,
        },
        Operation::Drop => Change::Drop,
        Operation::DropIndex => Change::DropIndex {
            name: "index".into(),
        },
        Operation::Import | Operation::Write | Operation::Replace => return None,
    })
}

/// Rewrites all fragments of `base` as one, and replaces the segments of its index.
pub fn create_compaction(
    transaction: &Transaction,
    base: &Manifest,
    evaluated: &Manifest,
) -> Option<Change> {
    let (file, index) = (create_file(transaction.id), base.find_index("index")?);
    let count_rows = |id| {
        (
            id,
            evaluated
                .find_fragment(id)
                .map_or(0, |f| f.count_live_rows()),
        )
    };
    let sources = Vec::from_iter(base.fragments.iter().map(|f| count_rows(f.id)));
    let deleted = (0..)
        .zip(&sources)
        .filter(|(_, (_, row_count))| *row_count == 0);
    let deletions = vec![CarriedDeletions {
        fragment_index: 0,
        file: file.clone(),
        content: DeletionFile::encode_offsets(&deleted.map(|(offset, _)| offset).collect()),
    }];
    let mut rows = create_rows(transaction.id);
    rows.fragments[0].row_count = sources.len() as u32;
    let mut segment = Segment {
        fragment_ids: [base.next_fragment_id].into(),
        files: vec![file],
        ..Segment::default()
    };
    segment.fragment_id_map.first_new_ordinal = base.next_fragment_id;
    let change = if transaction.operation == Operation::Build {
        Change::Build(vec![NewIndex {
            spec: IndexSpec::clone(&index.spec),
            segments: vec![segment],
            derived_files: Vec::new(),
        }])
    } else {
        Change::AutoIndex(vec![IndexUpdate {
            name: index.spec.name.clone(),
            build_id: index.build_id,
            replaced_segments: index.segments.iter().map(|entry| entry.id).collect(),
            new_segments: vec![segment],
            derived_files: Vec::new(),
        }])
    };
    Some(Change::Compact(
        Compaction {
            sources,
            rows,
            deletions,
        },
        Box::new(change),
    ))
}
