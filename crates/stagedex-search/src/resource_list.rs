//! Lists all that a warm query of a shard needs, without I/O.

use std::sync::Arc;

use foldhash::HashSet;
use stagedex_core::{Column, ColumnType, FileRef, Fragment, IndexKind};
use stagedex_index::{FileAccess, IndexType, compute_object_key, get_deletion_key, get_file_key};
use stagedex_rows::FragmentFooter;
use stagedex_scalar::{ColumnValues, KeyHashes, KeyOrder, RowBlock, RowBuckets};
use stagedex_table::Index;
use stagedex_vector::RowPositions;

use crate::block_deletions::BlockDeletions;
use crate::deleted_terms::{DeletedTermSource, omits_deleted_rows};
use crate::describe::get_indexed_columns;
use crate::local_segment::LocalSegment;
use crate::resource::{BucketSource, Content, Resource, ResourceKind, get_buckets_key};
use crate::snapshot::{SegmentView, ShardView, Snapshot, get_index_type};

/// A fragment of at most this size is loaded whole, since its footer's read would cover most of it.
const MAX_WHOLE_FRAGMENT_BYTES: u64 = 128 << 10;
/// Testing every row of a smaller segment costs less than preparing the test of its buckets.
const MIN_BUCKETED_ROW_COUNT: u64 = 256;
/// The rows of a smaller block are read as fast as its values are looked up.
const MIN_BLOCK_ROW_COUNT: u64 = 64;
/// A column without an index has codes if its mean value is at most this long. Longer ones are seldom
/// compared, and take long to decode.
const MAX_SHORT_VALUE_BYTES: u64 = 24;
/// The same for the values of a column with an index.
const MAX_LOADED_VALUE_BYTES: u64 = 128;
/// Bounds the time to load a wide table.
const MAX_SHORT_COLUMN_COUNT: usize = 16;

struct ResourceList<'a> {
    snapshot: &'a Snapshot,
    view: &'a ShardView,
    /// The key, and the columns with a scalar index.
    indexed_columns: Vec<&'a str>,
    /// The columns whose values or list elements have an order, with their indexes.
    ordered_columns: Vec<(usize, &'a Column)>,
    /// By position in the schema. A commit may renumber the ids of new columns, but not their names.
    column_keys: Vec<u128>,
    resources: Vec<Resource>,
}

pub(crate) fn list_resources(
    snapshot: &Snapshot,
    shard_index: u32,
    is_partial: bool,
) -> Vec<Resource> {
    let indexes = &snapshot.manifest().indexes;
    let scalar_columns = indexes.iter().filter_map(|index| match &index.spec.kind {
        IndexKind::Scalar { column } => Some(column.as_str()),
        _ => None,
    });
    let columns = snapshot.schema().columns.iter().enumerate();
    let mut list = ResourceList {
        ordered_columns: columns
            .filter(|(_, it)| RowBuckets::estimate_bytes(it, 0).is_some())
            .collect(),
        snapshot,
        view: &snapshot.views[shard_index as usize],
        indexed_columns: scalar_columns
            .chain([snapshot.schema().key.as_str()])
            .collect(),
        column_keys: snapshot
            .schema()
            .columns
            .iter()
            .map(|it| compute_object_key(&it.name))
            .collect(),
        resources: Vec::new(),
    };
    let mut text_ids = HashSet::default();
    for (position, index) in indexes.iter().enumerate() {
        let start = list.resources.len();
        list.add_index(position, index, is_partial);
        if let IndexKind::Text { .. } = index.spec.kind {
            text_ids.extend(list.resources[start..].iter().map(|resource| resource.id));
        }
    }
    for (position, fragment) in list.view.fragments.fragments().iter().enumerate() {
        list.add_fragment(position, fragment, is_partial);
    }
    if !is_partial {
        for block in list.view.filter_scope.get_blocks().blocks() {
            list.add_block(block);
        }
    }
    let (mut resources, mut ids) = (list.resources, HashSet::default());
    resources.retain(|resource| ids.insert(resource.id));
    resources.sort_by_key(|resource| {
        let reads_others =
            resource.is_derived() || matches!(resource.content, Content::KeyOrder(..));
        // If memory is short, the files that every search opens whole must get it first. Text parts
        // come last, because a search reads only a few ranges of each.
        let memory_order = match &resource.content {
            Content::OpenFile(index_type, file) => match index_type.get_file_access(file) {
                FileAccess::Replicated { .. } => (false, 0),
                _ => (text_ids.contains(&resource.id), file.content_length),
            },
            _ => (true, u64::MAX),
        };
        (
            resource.kind == ResourceKind::Column,
            reads_others,
            memory_order,
        )
    });
    resources
}

impl<'a> ResourceList<'a> {
    fn add_index(&mut self, position: usize, index: &Index, is_partial: bool) {
        let (kind, schema) = (&index.spec.kind, self.snapshot.schema());
        let segments = &self.view.indexes[position].segments;
        let own_files = segments.iter().flat_map(|view| &view.segment.files);
        for file in self.snapshot.replicated_files[position]
            .iter()
            .chain(own_files)
        {
            self.add_index_file(get_index_type(kind), file);
        }
        if is_partial || matches!(kind, IndexKind::Scalar { .. }) {
            return;
        }
        for segment in segments {
            self.add_filter_structures(kind, segment);
        }
        if omits_deleted_rows(kind) {
            self.add_deleted_terms(position, index);
        }
        if let IndexKind::Text { .. } = kind {
            let definition_key = LocalSegment::compute_definition_key(kind, schema);
            for fragment in self.view.list_uncovered_fragments(Some(position)) {
                self.add_object(
                    LocalSegment::get_key(definition_key, fragment),
                    ResourceKind::Rows,
                    LocalSegment::estimate_bytes(kind, schema, fragment),
                    Content::LocalSegment(index.spec.clone(), schema.clone(), fragment.clone()),
                );
            }
        }
    }

    fn add_deleted_terms(&mut self, position: usize, index: &Index) {
        for (segment_index, view) in self.view.indexes[position].segments.iter().enumerate() {
            if view.live_fraction < 1.0 {
                let source = Arc::new(DeletedTermSource {
                    spec: index.spec.clone(),
                    schema: self.snapshot.schema().clone(),
                    segment: view.segment.clone(),
                    fragments: self
                        .view
                        .get_segment_fragments(position, segment_index)
                        .clone(),
                });
                let (key, memory_bytes) = (source.fragments.key, source.estimate_bytes());
                self.add_object(
                    key,
                    ResourceKind::Index,
                    memory_bytes,
                    Content::DeletedTerms(source),
                );
            }
        }
    }

    fn add_index_file(&mut self, index_type: &'static dyn IndexType, file: &FileRef) {
        match index_type.get_file_access(file) {
            FileAccess::Resident { memory_bytes } | FileAccess::Replicated { memory_bytes } => {
                let content = Content::OpenFile(index_type, file.clone());
                self.add_object(
                    get_file_key(file),
                    ResourceKind::Index,
                    memory_bytes,
                    content,
                );
            }
            FileAccess::Ranges => self.add_whole_file(ResourceKind::Index, file),
        }
    }

    fn add_filter_structures(&mut self, kind: &IndexKind, view: &SegmentView) {
        let (segment, manifest) = (&view.segment, self.snapshot.manifest());
        if let IndexKind::Vector { .. } = kind
            && let memory_bytes @ 1.. = RowPositions::estimate_bytes(segment)
        {
            let content = Content::RowPositions(segment.clone());
            self.add_object(
                RowPositions::get_key(segment),
                ResourceKind::Index,
                memory_bytes,
                content,
            );
        }
        let fragments = segment
            .fragment_ids
            .iter()
            .filter_map(|id| manifest.find_fragment(id));
        let fragments: Vec<_> = fragments.cloned().collect();
        let row_count: u64 = fragments.iter().map(|f| u64::from(f.row_count)).sum();
        if row_count < MIN_BUCKETED_ROW_COUNT {
            return;
        }
        // A vector index has a position for each copy of a row.
        let metadata =
            matches!(kind, IndexKind::Vector { .. }).then(|| view.get_vector_metadata().ok());
        let position_count = metadata
            .flatten()
            .map_or(0, |it| it.copy_count)
            .max(row_count);
        for (_, column, _) in self.list_coded_columns(&fragments, row_count) {
            let Some(memory_bytes) = RowBuckets::estimate_bytes(column, position_count) else {
                continue;
            };
            let resource_kind = if self.is_indexed(column) {
                ResourceKind::Index
            } else {
                ResourceKind::Column
            };
            let content = Content::RowBuckets(Arc::new(BucketSource {
                index_type: get_index_type(kind),
                segment: segment.clone(),
                fragments: fragments.clone(),
                schema: manifest.schema.clone(),
                column: column.name.clone(),
            }));
            let key = get_buckets_key(view.content_key, column);
            self.add_object(key, resource_kind, memory_bytes, content);
        }
    }

    /// Returns the index, the definition and the decoded size of each column that has codes in `fragments`.
    fn list_coded_columns(
        &self,
        fragments: &[Arc<Fragment>],
        row_count: u64,
    ) -> Vec<(usize, &'a Column, u64)> {
        let (mut columns, mut short_column_count) = (Vec::new(), 0);
        for &(index, column) in &self.ordered_columns {
            let column_bytes = fragments
                .iter()
                .filter_map(|it| it.column_bytes.get(index))
                .sum();
            let is_short = !self.is_indexed(column)
                && short_column_count < MAX_SHORT_COLUMN_COUNT
                && !self.is_searched(column)
                && column_bytes <= MAX_SHORT_VALUE_BYTES * row_count;
            short_column_count += usize::from(is_short);
            if is_short || self.is_indexed(column) {
                columns.push((index, column, column_bytes));
            }
        }
        columns
    }

    fn add_block(&mut self, block: &RowBlock) {
        let schema = self.snapshot.schema();
        if block.row_count < MIN_BLOCK_ROW_COUNT {
            return;
        }
        if let Some(id) = BlockDeletions::find_key(block) {
            let content = Content::BlockDeletions(block.clone());
            self.add_object(
                id,
                ResourceKind::Column,
                BlockDeletions::count_bytes(block),
                content,
            );
        }
        if block.has_scattered_keys {
            let (id, memory_bytes) = (KeyHashes::get_key(block), KeyHashes::count_bytes(block));
            let content = Content::KeyHashes(block.clone(), schema.clone());
            self.add_object(id, ResourceKind::Column, memory_bytes, content);
        }
        for (index, column, column_bytes) in
            self.list_coded_columns(&block.fragments, block.row_count)
        {
            if column.name != schema.key && column_bytes <= MAX_LOADED_VALUE_BYTES * block.row_count
            {
                let id = ColumnValues::get_key(ColumnValues::compute_column_key(column), block);
                let content = Content::ColumnValues(block.clone(), schema.clone(), index);
                let memory_bytes = ColumnValues::estimate_bytes(block, column_bytes);
                self.add_object(id, ResourceKind::Column, memory_bytes, content);
            }
        }
    }

    fn add_fragment(&mut self, position: usize, fragment: &Arc<Fragment>, is_partial: bool) {
        if let Some(deletions) = &fragment.deletions {
            self.add_object(
                get_deletion_key(deletions),
                ResourceKind::Rows,
                deletions.estimate_decoded_bytes(),
                Content::Deletions(deletions.clone()),
            );
            // Each change of `inline_offsets` decodes the file again.
            if let Some(file) = &deletions.file {
                self.add_whole_file(ResourceKind::Rows, file);
            }
        }
        // `KeyOrder` takes the place of a key lookup, which may span all shards.
        for derived in fragment
            .derived_files
            .iter()
            .filter(|file| file.encoding != stagedex_index::KEY_LOOKUP_ENCODING)
        {
            self.add_whole_file(ResourceKind::Rows, &derived.file);
        }
        let schema = self.snapshot.schema();
        let content = Content::KeyOrder(schema.clone(), fragment.clone());
        self.add_object(
            KeyOrder::get_key(fragment),
            ResourceKind::Rows,
            KeyOrder::estimate_bytes(fragment),
            content,
        );
        let (file_key, file_bytes) = (get_file_key(&fragment.file), fragment.file.content_length);
        let footer_bytes = FragmentFooter::estimate_bytes(fragment);
        if file_bytes <= MAX_WHOLE_FRAGMENT_BYTES {
            return self.resources.push(Resource {
                id: file_key,
                kind: ResourceKind::Rows,
                memory_bytes: footer_bytes,
                range_bytes: file_bytes,
                content: Content::Fragment(fragment.clone(), None),
            });
        }
        let columns = schema.columns.iter().zip(&fragment.column_bytes);
        for (index, (column, &column_bytes)) in columns.enumerate() {
            let kind = match column.column_type {
                ColumnType::Vector { .. } if is_partial => continue,
                ColumnType::Vector { .. } => match self.find_vector_kind(position, column) {
                    Some(kind) => kind,
                    None => continue,
                },
                _ if self.is_indexed(column) => ResourceKind::Rows,
                _ => ResourceKind::Column,
            };
            self.resources.push(Resource {
                id: file_key ^ self.column_keys[index],
                kind,
                memory_bytes: if column.name == schema.key {
                    footer_bytes
                } else {
                    0
                },
                range_bytes: column_bytes.min(file_bytes),
                content: Content::Fragment(fragment.clone(), Some((schema.clone(), index))),
            });
        }
    }

    fn is_indexed(&self, column: &Column) -> bool {
        self.indexed_columns.contains(&column.name.as_str())
    }

    fn is_searched(&self, column: &Column) -> bool {
        let mut indexes = self.snapshot.manifest().indexes.iter();
        indexes.any(|index| get_indexed_columns(&index.spec.kind).contains(&column.name))
    }

    /// Returns `None` if ordinary queries do not read `vector_column` of the fragment at `position`.
    /// They scan it if an index does not cover it, and otherwise may rank a few hits by it.
    fn find_vector_kind(&self, position: usize, vector_column: &Column) -> Option<ResourceKind> {
        let mut kind = None;
        for (index, view) in self
            .snapshot
            .manifest()
            .indexes
            .iter()
            .zip(&self.view.indexes)
        {
            if matches!(&index.spec.kind, IndexKind::Vector { column, .. } if *column == vector_column.name)
            {
                let Some(segment_index) = view.coverage.find_segment_index(position) else {
                    return Some(ResourceKind::Rows);
                };
                let metadata = view.segments[segment_index].get_vector_metadata();
                if metadata.is_ok_and(|it| it.needs_original_vectors()) {
                    kind = Some(ResourceKind::Column);
                }
            }
        }
        kind
    }

    fn add_object(&mut self, id: u128, kind: ResourceKind, memory_bytes: u64, content: Content) {
        self.resources.push(Resource {
            id,
            kind,
            memory_bytes,
            range_bytes: 0,
            content,
        });
    }

    fn add_whole_file(&mut self, kind: ResourceKind, file: &FileRef) {
        self.resources.push(Resource {
            id: get_file_key(file),
            kind,
            memory_bytes: 0,
            range_bytes: file.content_length,
            content: Content::WholeFile(file.clone()),
        });
    }
}
