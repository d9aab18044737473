//! Lists all that a warm query of a shard needs, without I/O, in groups that few commits change.

use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashSet;
use stagedex_core::{Column, ColumnType, FileRef, Fragment, IndexKind};
use stagedex_index::{FileAccess, compute_object_key, get_deletion_key, get_file_key};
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

/// Receives a group's key, which determines its resources, and a function that returns those.
type GroupVisitor<'a> = dyn FnMut(Option<u128>, &mut dyn FnMut() -> Vec<Resource>) + 'a;

struct ResourceList<'a> {
    snapshot: &'a Snapshot,
    view: &'a ShardView,
    /// The key, and the columns with a scalar index.
    indexed_columns: Vec<&'a str>,
    /// The columns whose values or list elements have an order, with their indexes.
    ordered_columns: Vec<(usize, &'a Column)>,
    /// By position in the schema. A commit may renumber the ids of new columns, but not their names.
    column_keys: Vec<u128>,
    /// Identifies the schema and the definitions of the indexes.
    definition_key: u128,
    /// Of the group that is being listed.
    resources: Vec<Resource>,
}

pub(crate) fn list_resources(
    snapshot: &Snapshot,
    shard_index: u32,
    is_partial: bool,
) -> Vec<Resource> {
    let (mut resources, mut ids) = (Vec::new(), HashSet::default());
    visit_resource_groups(snapshot, shard_index, is_partial, &mut |_, create| {
        resources.extend(create().into_iter().filter(|it| ids.insert(it.id)));
    });
    resources.sort_by_key(Resource::get_load_order);
    resources
}

/// Visits all that a warm query of the shard needs. With `is_partial`, segments may be unfinished, and
/// it visits only what single files and finished segments need.
pub fn visit_resource_groups(
    snapshot: &Snapshot,
    shard_index: u32,
    is_partial: bool,
    visit: &mut GroupVisitor<'_>,
) {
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
        definition_key: compute_object_key((
            snapshot.schema(),
            Vec::from_iter(indexes.iter().map(|index| &index.spec.kind)),
        )),
        resources: Vec::new(),
    };
    for (position, index) in indexes.iter().enumerate() {
        list.visit_index_files(position, &index.spec.kind, visit);
        visit(None, &mut || {
            list.add_index_structures(position, index, is_partial);
            std::mem::take(&mut list.resources)
        });
    }
    for block in list.view.filter_scope.get_blocks().blocks() {
        list.visit_block(block, is_partial, visit);
    }
}

impl<'a> ResourceList<'a> {
    /// `description` must determine what `add_resources` adds, given the definitions.
    fn visit_group(
        &mut self,
        description: impl Hash,
        visit: &mut GroupVisitor<'_>,
        add_resources: impl Fn(&mut Self),
    ) {
        let key = compute_object_key((self.definition_key, description));
        visit(Some(key), &mut || {
            add_resources(self);
            std::mem::take(&mut self.resources)
        });
    }

    fn visit_index_files(
        &mut self,
        position: usize,
        kind: &IndexKind,
        visit: &mut GroupVisitor<'_>,
    ) {
        let replicated_files = &self.snapshot.replicated_files[position];
        self.visit_group(("replicated", position, replicated_files), visit, |list| {
            for file in replicated_files {
                list.add_index_file(kind, file);
            }
        });
        for view in &self.view.indexes[position].segments {
            self.visit_group(("segment", position, view.content_key), visit, |list| {
                let files = view.segment.files.iter();
                for file in files.filter(|it| replicated_files.binary_search(it).is_err()) {
                    list.add_index_file(kind, file);
                }
            });
        }
    }

    fn visit_block(&mut self, block: &RowBlock, is_partial: bool, visit: &mut GroupVisitor<'_>) {
        if let Some(deletion_key) = block.deletion_key {
            let has_bit_set = !is_partial && block.row_count >= MIN_BLOCK_ROW_COUNT;
            self.visit_group(("deletions", deletion_key), visit, |list| {
                block.fragments.iter().for_each(|it| list.add_deletions(it));
            });
            if let Some(id) = BlockDeletions::find_key(block).filter(|_| has_bit_set) {
                self.visit_group(("bit set", id), visit, |list| {
                    let (memory_bytes, block) = (BlockDeletions::count_bytes(block), block.clone());
                    let content = Content::BlockDeletions(block);
                    list.add_object(id, ResourceKind::Column, memory_bytes, content);
                });
            }
        }
        // `KeyOrder` takes the place of a key lookup, which may span all shards.
        let derived_files = (block.fragments.iter().flat_map(|it| &it.derived_files))
            .filter(|file| file.encoding != stagedex_index::KEY_LOOKUP_ENCODING)
            .map(|derived| &derived.file);
        let file_keys = Vec::from_iter(derived_files.clone().map(get_file_key));
        self.visit_group(("derived", file_keys), visit, |list| {
            for file in derived_files.clone() {
                list.add_whole_file(ResourceKind::Rows, file);
            }
        });
        self.visit_group(("fragments", block.key), visit, |list| {
            block.fragments.iter().for_each(|it| list.add_fragment(it));
        });
        if is_partial {
            return;
        }
        for (index, column) in self.snapshot.schema().columns.iter().enumerate() {
            if let ColumnType::Vector { .. } = column.column_type {
                let positions = block.positions.clone();
                let kinds = Vec::from_iter(positions.map(|it| self.find_vector_kind(it, column)));
                self.visit_group(("vectors", block.key, index, &kinds), visit, |list| {
                    for (fragment, kind) in block.fragments.iter().zip(&kinds) {
                        if let Some(kind) = *kind {
                            list.add_column(fragment, index, kind);
                        }
                    }
                });
            }
        }
        self.visit_group(("codes", block.key), visit, |list| {
            list.add_block_codes(block)
        });
    }

    fn add_index_structures(&mut self, position: usize, index: &Index, is_partial: bool) {
        let (kind, schema) = (&index.spec.kind, self.snapshot.schema());
        let segments = &self.view.indexes[position].segments;
        if matches!(kind, IndexKind::Scalar { .. }) {
            return;
        }
        for view in segments {
            if !is_partial || get_index_type(kind).is_segment_finished(&view.segment) {
                self.add_filter_structures(kind, view);
            }
        }
        if is_partial {
            return;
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

    fn add_index_file(&mut self, kind: &IndexKind, file: &FileRef) {
        let index_type = get_index_type(kind);
        match index_type.get_file_access(file) {
            FileAccess::Resident { memory_bytes } | FileAccess::Replicated { memory_bytes } => {
                self.resources.push(Resource {
                    id: get_file_key(file),
                    kind: ResourceKind::Index,
                    memory_bytes,
                    range_bytes: 0,
                    is_text_file: matches!(kind, IndexKind::Text { .. }),
                    content: Content::OpenFile(index_type, file.clone()),
                });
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
        let fragments: Arc<[_]> = fragments.cloned().collect();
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

    fn add_block_codes(&mut self, block: &RowBlock) {
        let schema = self.snapshot.schema();
        if block.row_count < MIN_BLOCK_ROW_COUNT {
            return;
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

    fn add_deletions(&mut self, fragment: &Fragment) {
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
    }

    /// Omits the vector columns.
    fn add_fragment(&mut self, fragment: &Arc<Fragment>) {
        let schema = self.snapshot.schema();
        let content = Content::KeyOrder(schema.clone(), fragment.clone());
        self.add_object(
            KeyOrder::get_key(fragment),
            ResourceKind::Rows,
            KeyOrder::estimate_bytes(fragment),
            content,
        );
        if fragment.file.content_length <= MAX_WHOLE_FRAGMENT_BYTES {
            return self.resources.push(Resource {
                id: get_file_key(&fragment.file),
                kind: ResourceKind::Rows,
                memory_bytes: FragmentFooter::estimate_bytes(fragment),
                range_bytes: fragment.file.content_length,
                is_text_file: false,
                content: Content::Fragment(fragment.clone(), None),
            });
        }
        for (index, column) in schema.columns.iter().enumerate() {
            match column.column_type {
                ColumnType::Vector { .. } => {}
                _ if self.is_indexed(column) => {
                    self.add_column(fragment, index, ResourceKind::Rows)
                }
                _ => self.add_column(fragment, index, ResourceKind::Column),
            }
        }
    }

    /// Adds the schema's column `index`, unless `fragment` lacks it or is loaded whole.
    fn add_column(&mut self, fragment: &Arc<Fragment>, index: usize, kind: ResourceKind) {
        let (schema, file_bytes) = (self.snapshot.schema(), fragment.file.content_length);
        let column_bytes = fragment.column_bytes.get(index);
        let Some(&column_bytes) = column_bytes.filter(|_| file_bytes > MAX_WHOLE_FRAGMENT_BYTES)
        else {
            return;
        };
        self.resources.push(Resource {
            id: get_file_key(&fragment.file) ^ self.column_keys[index],
            kind,
            memory_bytes: if schema.columns[index].name == schema.key {
                FragmentFooter::estimate_bytes(fragment)
            } else {
                0
            },
            range_bytes: column_bytes.min(file_bytes),
            is_text_file: false,
            content: Content::Fragment(fragment.clone(), Some((schema.clone(), index))),
        });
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
            is_text_file: false,
            content,
        });
    }

    fn add_whole_file(&mut self, kind: ResourceKind, file: &FileRef) {
        self.resources.push(Resource {
            id: get_file_key(file),
            kind,
            memory_bytes: 0,
            range_bytes: file.content_length,
            is_text_file: false,
            content: Content::WholeFile(file.clone()),
        });
    }
}
