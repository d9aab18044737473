//! The keys of the fragments that a search would otherwise scan for every write group.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use stagedex_core::{FileSource, Fragment, FragmentSlice, Key, Result, Schema};
use stagedex_index::{KeyColumn, KeyColumnBuilder, RowSource, find_key_lookup};
use stagedex_rows::RowReader;

use crate::block_cache::IDLE_TIMEOUT;

const ENTRY_BYTES: usize = 256;
/// The files of write groups, and their compactions, have at most this many rows.
const MAX_SMALL_ROW_COUNT: u32 = 16_384;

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
    ///
    /// If the keys of all `fragments` without a lookup exceed the cache, it takes only small ones. Most
    /// others would be evicted before their next use, and an entry costs several scans.
    pub fn extract_fragments(
        &self,
        slices: &mut Vec<FragmentSlice>,
        fragments: &[Arc<Fragment>],
        schema: &Schema,
        rows: RowReader<&dyn FileSource>,
    ) -> Result<Vec<(Arc<Fragment>, Arc<FragmentKeys>)>> {
        let (key_index, _) = schema.find_column(&schema.key)?;
        let count_bytes = |it: &Fragment| it.column_bytes[key_index] + 8 * u64::from(it.row_count);
        let capacity_bytes = self.0.policy().max_capacity().unwrap_or(0);
        let scanned = fragments.iter().filter(|it| find_key_lookup(it).is_none());
        let holds_table = scanned.map(|it| count_bytes(it)).sum::<u64>() <= capacity_bytes;
        let mut free_bytes = capacity_bytes / 2;
        let is_cacheable = |FragmentSlice { fragment, offsets }: &mut FragmentSlice| {
            let bytes = count_bytes(fragment);
            let fits = *offsets == (0..fragment.row_count)
                && bytes <= free_bytes
                && (holds_table || fragment.row_count <= MAX_SMALL_ROW_COUNT);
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

#[cfg(test)]
mod tests {
    use arrow_array::{ArrayRef, Int64Array, RecordBatch};
    use stagedex_core::{ColumnType, MemoryFiles};
    use stagedex_rows::{FragmentCache, create_memory_fragment};

    use super::*;

    #[test]
    fn table_that_exceeds_the_cache_gets_entries_only_for_small_fragments() {
        let (files, mut schema) = (MemoryFiles::default(), Schema::new("id"));
        schema.add_column("id", ColumnType::Arrow("Int64".into()));
        let schema = Arc::new(schema);
        let create_fragment = |(id, row_count)| {
            let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..row_count));
            let batch = RecordBatch::try_from_iter([("id", keys)]).unwrap();
            Arc::new(create_memory_fragment(&files, id, &schema, &batch).unwrap())
        };
        let fragments = Vec::from_iter((0..).zip([100, 20_000, 100_000]).map(create_fragment));
        for (fragment_count, expected_count) in [(2, 2), (3, 1)] {
            let mut slices = Vec::from_iter(fragments[..2].iter().cloned().map(Into::into));
            let source: &dyn FileSource = &files;
            let rows = RowReader::new(schema.clone(), source, FragmentCache::new(0));
            let cache = KeyCache::new(1 << 20);
            let cached =
                cache.extract_fragments(&mut slices, &fragments[..fragment_count], &schema, rows);
            assert_eq!(cached.unwrap().len(), expected_count);
            assert_eq!(slices.len(), 2 - expected_count);
        }
    }
}
