//! The keys of the fragments that a search would otherwise scan for every write group.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use stagedex_core::{FileSource, Fragment, FragmentSlice, Key, Result, Schema};
use stagedex_index::{KeyColumn, KeyColumnBuilder, RowSource};
use stagedex_rows::RowReader;

use crate::block_cache::IDLE_TIMEOUT;

const ENTRY_BYTES: usize = 256;

/// The keys of all rows of one fragment, deleted rows included.
pub(crate) struct FragmentKeys {
    keys: KeyColumn,
    /// The [`hash_key`] and the offset of each row, in ascending order.
    entries: Vec<(u32, u32)>,
}

pub(crate) fn hash_key(key: &Key) -> u32 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(key) as u32
}

impl FragmentKeys {
    fn new(keys: KeyColumn) -> Self {
        let create_entry = |row| (hash_key(&keys.get_key(row)), row as u32);
        let mut entries = Vec::from_iter((0..keys.row_count()).map(create_entry));
        entries.sort_unstable();
        Self { keys, entries }
    }

    /// Iterates over the rows that have `key`, whose [`hash_key`] is `hash`.
    pub fn iterate_offsets(&self, key: &Key, hash: u32) -> impl Iterator<Item = u32> {
        let start = self.entries.partition_point(|entry| entry.0 < hash);
        let entries = self.entries[start..]
            .iter()
            .take_while(move |entry| entry.0 == hash);
        entries
            .map(|entry| entry.1)
            .filter(move |&offset| self.keys.get_key(offset as usize) == *key)
    }
}

/// By the path of the data file. Clones share one cache.
#[derive(Clone)]
pub(crate) struct KeyCache(Cache<Arc<str>, Arc<FragmentKeys>>);

impl KeyCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let builder = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .time_to_idle(IDLE_TIMEOUT)
            .weigher(|_, it: &Arc<FragmentKeys>| {
                let bytes = ENTRY_BYTES + it.keys.as_bytes().len() + size_of_val(&*it.entries);
                bytes.try_into().unwrap_or(u32::MAX)
            });
        Self(builder.max_capacity(capacity_bytes).build())
    }

    /// Removes the whole fragments from `slices`, as far as they fit in half of the cache, and returns
    /// them with their keys. `rows` has `schema`.
    pub fn extract_fragments(
        &self,
        slices: &mut Vec<FragmentSlice>,
        schema: &Schema,
        rows: RowReader<&dyn FileSource>,
    ) -> Result<Vec<(Arc<Fragment>, Arc<FragmentKeys>)>> {
        let (key_index, _) = schema.find_column(&schema.key)?;
        let mut free_bytes = self.0.policy().max_capacity().unwrap_or(0) / 2;
        let is_cacheable = |FragmentSlice { fragment, offsets }: &mut FragmentSlice| {
            let bytes = fragment.column_bytes[key_index] + 8 * u64::from(fragment.row_count);
            let fits = *offsets == (0..fragment.row_count) && bytes <= free_bytes;
            free_bytes -= bytes * u64::from(fits);
            fits
        };
        let (mut loaded, mut missing) = (Vec::new(), Vec::new());
        for slice in slices.extract_if(.., is_cacheable) {
            match self.0.get(&slice.fragment.file.path) {
                Some(keys) => loaded.push((slice.fragment, keys)),
                None => missing.push(slice),
            }
        }
        let mut builders = BTreeMap::<_, KeyColumnBuilder>::new();
        rows.with_deleted_rows()
            .scan_rows(&missing, &[&schema.key], &mut |batch| {
                let builder = builders
                    .entry(batch.addresses[0].fragment_id())
                    .or_default();
                builder.extend_from_array(&batch.columns[0])
            })?;
        for FragmentSlice { fragment, .. } in missing {
            let builder = builders.remove(&fragment.id).unwrap_or_default();
            let keys = Arc::new(FragmentKeys::new(builder.build()));
            self.0.insert(fragment.file.path.clone(), keys.clone());
            loaded.push((fragment, keys));
        }
        Ok(loaded)
    }
}
