//! Where a reader gets the footers and deletion bitmaps of fragments.

use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use roaring::RoaringBitmap;
use stagedex_core::{DeletionFile, FileRef, FileSource, Fragment, Result, RowChecksum};

use super::FragmentFooter;

/// Otherwise the entries of deleted files would accumulate until the cache is full.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);

/// Supplies parsed metadata to a [`super::RowReader`]. Each method returns one value for each item,
/// in order, and may read missing ones from `files`.
pub trait FragmentMetadata: Send + Sync {
    fn load_footers(
        &self,
        fragments: &[&Fragment],
        files: &dyn FileSource,
    ) -> Result<Vec<Arc<FragmentFooter>>>;

    /// Returns the offsets of the deleted rows.
    fn load_deletions(
        &self,
        deletions: &[&DeletionFile],
        files: &dyn FileSource,
    ) -> Result<Vec<Arc<RoaringBitmap>>>;
}

/// Parsed footers and deletion bitmaps, keyed by immutable path. Clones share one cache.
#[derive(Clone)]
pub struct FragmentCache {
    footers: Cache<Arc<str>, Arc<FragmentFooter>>,
    deletions: Cache<Arc<str>, Arc<RoaringBitmap>>,
}

impl FragmentCache {
    /// A full-size fragment's footer takes about 50 KiB.
    pub fn new(capacity_bytes: u64) -> Self {
        let deletion_bytes = capacity_bytes / 4;
        let count_footer_bytes = |footer: &FragmentFooter| footer.count_bytes() as usize;
        Self {
            footers: create_cache(capacity_bytes - deletion_bytes, count_footer_bytes),
            deletions: create_cache(deletion_bytes, RoaringBitmap::serialized_size),
        }
    }

    /// Frees the memory of all entries.
    pub fn clear(&self) {
        self.footers.invalidate_all();
        self.footers.run_pending_tasks();
        self.deletions.invalidate_all();
        self.deletions.run_pending_tasks();
    }
}

impl FragmentMetadata for FragmentCache {
    fn load_footers(
        &self,
        fragments: &[&Fragment],
        files: &dyn FileSource,
    ) -> Result<Vec<Arc<FragmentFooter>>> {
        let load = |missing: &[&Fragment]| FragmentFooter::read_footers(missing, files);
        load_cached(&self.footers, fragments, |f| &f.file.path, load)
    }

    fn load_deletions(
        &self,
        deletions: &[&DeletionFile],
        files: &dyn FileSource,
    ) -> Result<Vec<Arc<RoaringBitmap>>> {
        let load = |missing: &[&FileRef]| {
            let describe =
                |file: &&FileRef| DeletionFile::new((*file).clone(), RowChecksum::default());
            let stored = Vec::from_iter(missing.iter().map(describe));
            DeletionFile::read_offsets(&Vec::from_iter(&stored), files)
        };
        let stored_files = Vec::from_iter(deletions.iter().flat_map(|it| &it.file));
        let mut stored =
            load_cached(&self.deletions, &stored_files, |it| &it.path, load)?.into_iter();
        let add_inline_offsets = |it: &&DeletionFile| {
            let mut offsets = it
                .file
                .as_ref()
                .and_then(|_| stored.next())
                .unwrap_or_default();
            if !it.inline_offsets.is_empty() {
                offsets = Arc::new(RoaringBitmap::from_iter(&*it.inline_offsets) | &*offsets);
            }
            offsets
        };
        Ok(deletions.iter().map(add_inline_offsets).collect())
    }
}

fn create_cache<T: Send + Sync + 'static>(
    capacity_bytes: u64,
    count_bytes: fn(&T) -> usize,
) -> Cache<Arc<str>, Arc<T>> {
    const ENTRY_BYTES: usize = 256;
    Cache::builder()
        .max_capacity(capacity_bytes)
        .time_to_idle(IDLE_TIMEOUT)
        .weigher(move |_, value: &Arc<T>| {
            (ENTRY_BYTES + count_bytes(value))
                .try_into()
                .unwrap_or(u32::MAX)
        })
        .build()
}

/// Returns the cached value of each item, and loads the missing ones in a single call.
fn load_cached<Item, T: Send + Sync + 'static>(
    cache: &Cache<Arc<str>, Arc<T>>,
    items: &[&Item],
    get_path: fn(&Item) -> &Arc<str>,
    load: impl FnOnce(&[&Item]) -> Result<Vec<T>>,
) -> Result<Vec<Arc<T>>> {
    let mut values: Vec<_> = items.iter().map(|item| cache.get(get_path(item))).collect();
    let slots = items.iter().zip(&mut values);
    let (missing, slots): (Vec<&Item>, Vec<_>) = slots.filter(|(_, v)| v.is_none()).unzip();
    if !missing.is_empty() {
        for ((item, slot), value) in missing.iter().zip(slots).zip(load(&missing)?) {
            cache.insert(get_path(item).clone(), slot.insert(Arc::new(value)).clone());
        }
    }
    Ok(values.into_iter().flatten().collect())
}
