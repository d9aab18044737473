//! The units in which a node loads what the queries of a shard need.

use std::ops::Range;
use std::sync::Arc;

use stagedex_cache::{Cache, Medium, Pin, StoreAccess};
use stagedex_core::{
    Cancellation, Column, ColumnType, DeletionFile, FileRef, Fragment, IndexSpec, Result,
    RowAddress, Schema, Segment,
};
use stagedex_index::{
    CreateObject, FileAccess, IndexType, SearchContext, compute_object_key, get_file_key,
};
use stagedex_rows::FragmentMetadata;
use stagedex_scalar::{KeyOrder, RowBuckets, SegmentColumn};
use stagedex_vector::RowPositions;

use crate::context::{CachedRows, JobState, read_deletions, read_footers};
use crate::key_budget::KeyBudget;
use crate::local_segment::LocalSegment;
use crate::snapshot::sum_column_bytes;

/// Computing a [`KeyOrder`] holds the whole key column. One that exceeds both this mean size of a key
/// and this total size is computed under a permit of the [`KeyBudget`].
const MAX_SHORT_KEY_BYTES: u64 = 256;
const MAX_CONCURRENT_KEY_COLUMN_BYTES: u64 = 8 << 20;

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
    /// With the table's name.
    KeyOrder(Arc<Schema>, Arc<Fragment>, Arc<str>),
    LocalSegment(Arc<IndexSpec>, Arc<Schema>, Arc<Fragment>),
    RowPositions(Arc<Segment>),
    RowBuckets(Arc<BucketSource>),
}

pub(crate) struct BucketSource {
    pub index_type: &'static dyn IndexType,
    pub segment: Arc<Segment>,
    pub fragments: Vec<Arc<Fragment>>,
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

    /// Whether it is computed from the open files of a segment, and only speeds up filters.
    pub fn is_derived(&self) -> bool {
        matches!(
            self.content,
            Content::RowPositions(_) | Content::RowBuckets(_)
        )
    }

    pub fn is_vector_column(&self) -> bool {
        matches!(&self.content, Content::Fragment(_, Some((schema, index)))
            if matches!(schema.columns[*index].column_type, ColumnType::Vector { .. }))
    }

    pub(crate) fn pin_content(
        &self,
        cache: &Cache,
        key_budget: &KeyBudget,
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
            Content::KeyOrder(schema, fragment, table) => pin_object(&mut |_| {
                let key_bytes = sum_column_bytes(schema, &fragment.column_bytes, &[&schema.key]);
                let has_long_keys = key_bytes > MAX_CONCURRENT_KEY_COLUMN_BYTES
                    && key_bytes > MAX_SHORT_KEY_BYTES * u64::from(fragment.row_count);
                let _permit = has_long_keys
                    .then(|| key_budget.acquire_permit(table, key_bytes, cancellation))
                    .transpose()?;
                let order =
                    KeyOrder::compute(fragment, &schema.key, &CachedRows { context, schema })?;
                let size_bytes = order.count_bytes();
                Ok((Arc::new(order), size_bytes))
            }),
            Content::LocalSegment(spec, schema, fragment) => pin_object(&mut |_| {
                let rows = CachedRows { context, schema };
                let (segment, size_bytes) = LocalSegment::build(&spec.kind, fragment, &rows)?;
                Ok((Arc::new(segment), size_bytes))
            }),
            Content::RowPositions(segment) => pin_object(&mut |_| {
                let positions = RowPositions::create(segment, &context)?;
                let size_bytes = positions.heap_bytes();
                Ok((Arc::new(positions), size_bytes))
            }),
            Content::RowBuckets(source) => pin_object(&mut |_| {
                let schema = &source.schema;
                let buckets = source.compute_buckets(&CachedRows { context, schema })?;
                let size_bytes = buckets.count_bytes();
                Ok((Arc::new(buckets), size_bytes))
            }),
        };
        Ok(vec![pin?])
    }
}

impl BucketSource {
    fn compute_buckets(&self, rows: &CachedRows<'_>) -> Result<RowBuckets> {
        let visit_file = |index: usize, visit: &mut dyn FnMut(&[RowAddress])| {
            let file = &self.segment.files[index];
            if let FileAccess::Resident { .. } = self.index_type.get_file_access(file) {
                let open_file: &mut CreateObject<'_> =
                    &mut |files| self.index_type.open_file(file, files);
                let object = rows.context.get_object(get_file_key(file), open_file)?;
                self.index_type.visit_addresses(&object, visit);
            }
            rows.context.check_cancellation()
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
