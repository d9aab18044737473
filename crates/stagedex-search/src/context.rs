//! One job's access to the cache: files, objects, fragment metadata and rows.

use std::any::Any;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use roaring::RoaringBitmap;
use stagedex_cache::{Cache, CacheReader, StoreAccess};
use stagedex_core::{
    Cancellation, DeletionFile, Error, FileSource, Fragment, FragmentSlice, RangeRequest, Result,
    Schema,
};
use stagedex_index::{
    CreateObject, RowBatch, RowSource, SearchContext, SharedObject, get_deletion_key, get_file_key,
};
use stagedex_rows::{FragmentFooter, FragmentMetadata, RowReader};

/// Reading over a gap saves a lookup in the cache, and never a request to the store.
const COALESCING_GAP_BYTES: u64 = 4 << 10;

/// What all contexts of one job share.
pub(crate) struct JobState<'a> {
    cache: &'a Cache,
    cancellation: &'a Cancellation,
    /// The first error of a call that could not return it.
    deferred_error: OnceLock<Error>,
    read_bytes: AtomicU64,
}

/// A fragment's footer and its deleted offsets are cached under the keys of their files.
#[derive(Clone, Copy)]
pub(crate) struct CacheContext<'a> {
    state: &'a JobState<'a>,
    reader: CacheReader<'a>,
}

/// Yields deleted rows too, and checks for cancellation before each batch.
pub(crate) struct CachedRows<'a> {
    pub context: CacheContext<'a>,
    pub schema: &'a Arc<Schema>,
}

impl<'a> JobState<'a> {
    pub fn new(cache: &'a Cache, cancellation: &'a Cancellation) -> Self {
        Self {
            cache,
            cancellation,
            deferred_error: OnceLock::new(),
            read_bytes: AtomicU64::new(0),
        }
    }

    pub fn create_context(&self, access: StoreAccess) -> CacheContext<'_> {
        CacheContext {
            state: self,
            reader: self.cache.create_reader(access, self.cancellation),
        }
    }
}

impl CacheContext<'_> {
    /// Makes every later check for cancellation fail with `error`.
    pub fn defer_error(&self, error: Error) {
        self.state.deferred_error.get_or_init(|| error);
    }

    /// Returns the length of all ranges that the job has read.
    pub fn count_read_bytes(&self) -> u64 {
        self.state.read_bytes.load(Relaxed)
    }

    pub fn as_dyn(&self) -> &dyn SearchContext {
        self
    }

    /// Returns the cached object of each of `items`. `read_missing` gets all others at once, and
    /// returns their objects and sizes.
    fn get_objects<I: Copy, T: Any + Send + Sync>(
        &self,
        items: &[I],
        get_key: impl Fn(I) -> u128,
        read_missing: impl FnOnce(&[I]) -> Result<Vec<(T, u64)>>,
    ) -> Result<Vec<Arc<T>>> {
        let find_object = |&item: &I| self.as_dyn().find_typed_object(get_key(item));
        let mut objects: Vec<_> = items.iter().map(find_object).collect();
        let slots = items.iter().zip(&mut objects);
        let (missing, slots): (Vec<I>, Vec<_>) = slots.filter(|(_, slot)| slot.is_none()).unzip();
        if !missing.is_empty() {
            let created = missing.iter().zip(read_missing(&missing)?);
            for (slot, (&item, (object, size_bytes))) in slots.into_iter().zip(created) {
                let object = slot.insert(Arc::new(object));
                self.get_object(get_key(item), &mut |_| Ok((object.clone(), size_bytes)))?;
            }
        }
        Ok(objects.into_iter().flatten().collect())
    }
}

impl FileSource for CacheContext<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let buffers = self.reader.read_ranges(requests)?;
        let length: usize = buffers.iter().map(Bytes::len).sum();
        self.state.read_bytes.fetch_add(length as u64, Relaxed);
        Ok(buffers)
    }

    fn prefetch_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<()> {
        self.reader.prefetch_ranges(requests)
    }
}

impl SearchContext for CacheContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self
    }

    fn find_object(&self, key: u128) -> Option<SharedObject> {
        self.reader.find_object(key)
    }

    fn get_object(&self, key: u128, create: &mut CreateObject<'_>) -> Result<SharedObject> {
        self.reader.get_object(key, create)
    }

    fn insert_object(&self, key: u128, object: SharedObject, size_bytes: u64) {
        self.reader.insert_object(key, object, size_bytes);
    }

    fn check_cancellation(&self) -> Result<()> {
        match self.state.deferred_error.get() {
            Some(error) => Err(error.clone()),
            None => self.state.cancellation.check(),
        }
    }
}

impl FragmentMetadata for CacheContext<'_> {
    fn load_footers(
        &self,
        fragments: &[&Fragment],
        files: &dyn FileSource,
    ) -> Result<Vec<Arc<FragmentFooter>>> {
        let get_key = |fragment: &Fragment| get_file_key(&fragment.file);
        self.get_objects(fragments, get_key, |missing| read_footers(missing, files))
    }

    fn load_deletions(
        &self,
        deletions: &[&DeletionFile],
        files: &dyn FileSource,
    ) -> Result<Vec<Arc<RoaringBitmap>>> {
        self.get_objects(deletions, get_deletion_key, |missing| {
            read_deletions(missing, files)
        })
    }
}

/// Returns each footer with its size in memory.
pub(crate) fn read_footers(
    fragments: &[&Fragment],
    files: &dyn FileSource,
) -> Result<Vec<(FragmentFooter, u64)>> {
    let add_size = |footer: FragmentFooter| {
        let size_bytes = footer.count_bytes();
        (footer, size_bytes)
    };
    Ok(FragmentFooter::read_footers(fragments, files)?
        .into_iter()
        .map(add_size)
        .collect())
}

/// Returns the offsets in each of `deletions` with their size in memory.
pub(crate) fn read_deletions(
    deletions: &[&DeletionFile],
    files: &dyn FileSource,
) -> Result<Vec<(RoaringBitmap, u64)>> {
    let sizes = deletions.iter().map(|it| it.estimate_decoded_bytes());
    let offsets = DeletionFile::read_offsets(deletions, files)?;
    Ok(offsets.into_iter().zip(sizes).collect())
}

impl<'a> CachedRows<'a> {
    pub fn create_reader(&self) -> RowReader<&CacheContext<'a>, CacheContext<'a>> {
        RowReader::new(self.schema.clone(), &self.context, self.context)
            .with_deleted_rows()
            .with_coalescing_gap(COALESCING_GAP_BYTES)
    }
}

impl RowSource for CachedRows<'_> {
    fn scan_rows(
        &self,
        slices: &[FragmentSlice],
        columns: &[&str],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        self.create_reader()
            .scan_rows(slices, columns, &mut |batch| {
                self.context.check_cancellation()?;
                visit(batch)
            })
    }
}
