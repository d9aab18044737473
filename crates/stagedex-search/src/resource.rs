//! The units in which a node loads what the queries of a shard need.

use std::ops::Range;
use std::sync::Arc;

use stagedex_cache::{Cache, Medium, Pin, StoreAccess};
use stagedex_core::{
    Cancellation, Column, ColumnType, DeletionFile, FileRef, Fragment, FragmentSlice, IndexSpec,
    Result, RowAddress, Schema, Segment,
};
use stagedex_index::{
    CreateObject, FileAccess, IndexType, RowBatch, RowSource, SearchContext, compute_object_key,
    get_file_key,
};
use stagedex_rows::FragmentMetadata;
use stagedex_scalar::{ColumnValues, KeyHashes, KeyOrder, RowBlock, RowBuckets, SegmentColumn};
use stagedex_vector::RowPositions;

use crate::block_deletions::BlockDeletions;
use crate::context::{CachedRows, JobState, read_deletions, read_footers};
use crate::deleted_terms::DeletedTermSource;
use crate::local_segment::LocalSegment;

/// A resource that may exceed its estimate by more than this is measured before it is loaded.
const MAX_UNMEASURED_BYTES: u64 = 1 << 20;
const MIN_WINDOW_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ResourceKind {
    /// A rebuild replaces it.
    Index,
    /// Searches need it, and it survives a rebuild.
    Rows,
    /// A column that is only returned, or filtered without an index, and its codes for filters.
    Column,
}

#[derive(Clone)]
pub struct Resource {
    /// The same in every version and preview that needs the resource.
    pub id: u128,
    pub kind: ResourceKind,
    /// An estimate of the objects that stay in memory.
    pub memory_bytes: u64,
    /// An estimate of the file content that stays in memory or on local disk.
    pub range_bytes: u64,
    /// Whether it opens a file of a text index.
    pub(crate) is_text_file: bool,
    pub(crate) content: Content,
}

/// The key of a resource that is one object is its id.
#[derive(Clone)]
pub(crate) enum Content {
    OpenFile(&'static dyn IndexType, FileRef),
    WholeFile(FileRef),
    Deletions(DeletionFile),
    /// A fragment's footer and one of the schema's columns, or all of its file.
    Fragment(Arc<Fragment>, Option<(Arc<Schema>, usize)>),
    KeyOrder(Arc<Schema>, Arc<Fragment>),
    LocalSegment(Arc<IndexSpec>, Arc<Schema>, Arc<Fragment>),
    DeletedTerms(Arc<DeletedTermSource>),
    RowPositions(Arc<Segment>),
    RowBuckets(Arc<BucketSource>),
    /// With the index of one of the schema's columns.
    ColumnValues(RowBlock, Arc<Schema>, usize),
    KeyHashes(RowBlock, Arc<Schema>),
    BlockDeletions(RowBlock),
}

pub(crate) struct BucketSource {
    pub index_type: &'static dyn IndexType,
    pub segment: Arc<Segment>,
    pub fragments: Arc<[Arc<Fragment>]>,
    pub schema: Arc<Schema>,
    pub column: String,
}

/// `segment_key` is the `content_key` of a vector or text segment.
pub(crate) fn get_buckets_key(segment_key: u128, column: &Column) -> u128 {
    compute_object_key((
        "row buckets",
        segment_key,
        column.id,
        &column.name,
        &column.column_type,
    ))
}

impl Resource {
    /// Returns the index file that this resource opens. A search can also read it by ranges.
    pub fn resident_file(&self) -> Option<&FileRef> {
        match &self.content {
            Content::OpenFile(_, file) => Some(file),
            _ => None,
        }
    }

    /// Returns the one file that it reads, or `None` if it may read other resources.
    pub fn find_source_file(&self) -> Option<&FileRef> {
        match &self.content {
            Content::OpenFile(_, file) | Content::WholeFile(file) => Some(file),
            Content::Fragment(fragment, _) => Some(&fragment.file),
            Content::Deletions(deletions) => deletions.file.as_ref(),
            _ => None,
        }
    }

    /// Whether it is computed from other resources, and only speeds up queries.
    pub fn is_derived(&self) -> bool {
        matches!(
            self.content,
            Content::RowPositions(_)
                | Content::RowBuckets(_)
                | Content::ColumnValues(..)
                | Content::KeyHashes(..)
                | Content::BlockDeletions(_)
                | Content::DeletedTerms(_)
        )
    }

    /// The resources of a shard get room and start loading in ascending order of this.
    pub fn get_load_order(&self) -> u128 {
        let reads_others = self.is_derived() || matches!(self.content, Content::KeyOrder(..));
        // If memory is short, the files that every search opens whole must get it first. Text parts
        // come last, because a search reads only a few ranges of each.
        let (is_late, size_bytes) = match &self.content {
            Content::OpenFile(index_type, file) => match index_type.get_file_access(file) {
                FileAccess::Replicated { .. } => (false, 0),
                _ => (self.is_text_file, file.content_length),
            },
            _ => (true, u64::MAX),
        };
        let flags = [self.kind == ResourceKind::Column, reads_others, is_late];
        let class = flags
            .iter()
            .fold(0, |class, &it| 2 * class + u128::from(it));
        class << 64 | u128::from(size_bytes)
    }

    /// Returns the name of the one column that it holds, or that it is computed from.
    pub fn find_column(&self) -> Option<&str> {
        match &self.content {
            Content::Fragment(_, Some((schema, index)))
            | Content::ColumnValues(_, schema, index) => Some(&schema.columns[*index].name),
            Content::RowBuckets(source) => Some(&source.column),
            _ => None,
        }
    }

    pub fn is_vector_column(&self) -> bool {
        matches!(&self.content, Content::Fragment(_, Some((schema, index)))
            if matches!(schema.columns[*index].column_type, ColumnType::Vector { .. }))
    }

    /// Whether it may need far more than `memory_bytes`, which assumes that its keys are sorted.
    pub fn needs_measurement(&self) -> bool {
        matches!(&self.content, Content::KeyOrder(_, fragment)
            if KeyOrder::count_unsorted_bytes(fragment) > self.memory_bytes + MAX_UNMEASURED_BYTES)
    }

    /// Returns the memory that the loaded resource takes. It caches the order of sorted keys, so that
    /// the load need not read them again.
    pub(crate) fn measure_memory(&self, cache: &Cache, cancellation: &Cancellation) -> Result<u64> {
        let Content::KeyOrder(schema, fragment) = &self.content else {
            return Ok(self.memory_bytes);
        };
        let state = JobState::new(cache, cancellation);
        let context = state.create_context(StoreAccess::Uncached);
        if let Some(order) = context.as_dyn().find_typed_object::<KeyOrder>(self.id) {
            return Ok(order.count_bytes());
        }
        let rows = self.limit_window(CachedRows { context, schema });
        let Some(order) = KeyOrder::compute_if_sorted(fragment, &schema.key, &rows)? else {
            return Ok(KeyOrder::count_unsorted_bytes(fragment));
        };
        let (size_bytes, order) = (order.count_bytes(), Arc::new(order));
        let _pin = cache.pin_object(self.id, cancellation, &mut |_| {
            Ok((order.clone(), size_bytes))
        })?;
        Ok(size_bytes)
    }

    /// Dozens of loads scan at once, so each fetches in proportion to the memory that is planned for it.
    fn limit_window<'a>(&self, rows: CachedRows<'a>) -> WindowedRows<'a> {
        let window_bytes = MIN_WINDOW_BYTES.max(self.memory_bytes / 4);
        WindowedRows { rows, window_bytes }
    }

    pub(crate) fn pin_content(
        &self,
        cache: &Cache,
        medium: Medium,
        cancellation: &Cancellation,
    ) -> Result<Vec<Pin>> {
        let state = JobState::new(cache, cancellation);
        let context = state.create_context(StoreAccess::Uncached);
        let pin_object =
            |create: &mut CreateObject<'_>| cache.pin_object(self.id, cancellation, create);
        let pin_range = |file: &FileRef, range: Range<u64>| {
            cache.pin_ranges(file, &[range], medium, cancellation)
        };
        let pin = match &self.content {
            Content::OpenFile(index_type, file) => {
                pin_object(&mut |files| index_type.open_file(file, files))
            }
            Content::WholeFile(file) => pin_range(file, 0..file.content_length),
            Content::Deletions(deletions) => pin_object(&mut |files| {
                let (offsets, size_bytes) = read_deletions(&[deletions], files)?.remove(0);
                Ok((Arc::new(offsets), size_bytes))
            }),
            Content::Fragment(fragment, column) => {
                let (file, mut pins) = (&fragment.file, Vec::new());
                if column.is_none() {
                    pins.push(pin_range(file, 0..file.content_length)?);
                }
                pins.push(
                    cache.pin_object(get_file_key(file), cancellation, &mut |files| {
                        let (footer, size_bytes) = read_footers(&[fragment], files)?.remove(0);
                        Ok((Arc::new(footer), size_bytes))
                    })?,
                );
                if let Some((schema, index)) = column {
                    let footer = context.load_footers(&[fragment], &context)?.remove(0);
                    let range = footer.get_column_range(&schema.columns[*index]);
                    pins.extend(range.map(|range| pin_range(file, range)).transpose()?);
                }
                return Ok(pins);
            }
            Content::KeyOrder(schema, fragment) => pin_object(&mut |_| {
                let rows = self.limit_window(CachedRows { context, schema });
                let order = KeyOrder::compute(fragment, &schema.key, &rows)?;
                let size_bytes = order.count_bytes();
                Ok((Arc::new(order), size_bytes))
            }),
            Content::LocalSegment(spec, schema, fragment) => pin_object(&mut |_| {
                let rows = CachedRows { context, schema };
                let (segment, size_bytes) = LocalSegment::build(&spec.kind, fragment, &rows)?;
                Ok((Arc::new(segment), size_bytes))
            }),
            Content::DeletedTerms(source) => return source.pin_terms(cache, cancellation),
            Content::RowPositions(segment) => pin_object(&mut |_| {
                let positions = RowPositions::create(segment, &context)?;
                let size_bytes = positions.heap_bytes();
                Ok((Arc::new(positions), size_bytes))
            }),
            Content::ColumnValues(block, schema, index) => pin_object(&mut |_| {
                let rows = self.limit_window(CachedRows { context, schema });
                let values =
                    ColumnValues::compute(&schema.columns[*index], &block.create_slices(), &rows)?;
                let size_bytes = values.count_bytes();
                Ok((Arc::new(values), size_bytes))
            }),
            Content::KeyHashes(block, schema) => pin_object(&mut |_| {
                let rows = self.limit_window(CachedRows { context, schema });
                let hashes = KeyHashes::compute(block, &schema.key, &rows)?;
                Ok((Arc::new(hashes), KeyHashes::count_bytes(block)))
            }),
            Content::BlockDeletions(block) => pin_object(&mut |_| {
                let deletions = BlockDeletions::compute(block, &context)?;
                Ok((Arc::new(deletions), BlockDeletions::count_bytes(block)))
            }),
            Content::RowBuckets(source) => pin_object(&mut |_| {
                let schema = &source.schema;
                let rows = self.limit_window(CachedRows { context, schema });
                let buckets = source.compute_buckets(&rows)?;
                let size_bytes = buckets.count_bytes();
                Ok((Arc::new(buckets), size_bytes))
            }),
        };
        Ok(vec![pin?])
    }
}

/// Scans `rows`, and fetches about `window_bytes` at once.
struct WindowedRows<'a> {
    rows: CachedRows<'a>,
    window_bytes: u64,
}

impl RowSource for WindowedRows<'_> {
    fn scan_rows(
        &self,
        slices: &[FragmentSlice],
        columns: &[&str],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        let reader = self
            .rows
            .create_reader()
            .with_window_limit(self.window_bytes);
        reader.scan_rows(slices, columns, &mut |batch| {
            self.rows.context.check_cancellation()?;
            visit(batch)
        })
    }
}

impl BucketSource {
    fn compute_buckets(&self, rows: &WindowedRows<'_>) -> Result<RowBuckets> {
        let context = rows.rows.context;
        let visit_file = |index: usize, visit: &mut dyn FnMut(&[RowAddress])| {
            self.index_type
                .visit_addresses(&self.segment, index, &context, visit)?;
            context.check_cancellation()
        };
        RowBuckets::compute(&SegmentColumn {
            column: self.schema.find_column(&self.column)?.1,
            segment: &self.segment,
            fragments: &self.fragments,
            rows,
            visit_file: &visit_file,
        })
    }
}
