//! Merges key lookups in the background, so that no group waits for their reads.
//!
//! A lookup must be a file of the transaction that commits it. So a merge keeps it in memory, and the
//! next group of its table uploads it together with its rows.

use std::sync::Arc;

use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use stagedex_core::Error;
use stagedex_index::find_key_lookup;
use stagedex_table::Manifest;

use crate::Writer;
use crate::key_lookup_plan::compute_write_merge_limit;
use crate::key_lookups::KeyLookup;

const CAPACITY_BYTES: u64 = 64 << 20;
const ENTRY_BYTES: usize = 256;

#[derive(Clone)]
enum MergeState {
    Running,
    Finished(KeyLookup),
}

/// By table. An evicted merge is repeated.
pub(super) struct LookupMerges(Cache<String, MergeState>);

impl LookupMerges {
    pub fn new() -> Self {
        let count_bytes = |_: &String, state: &MergeState| match state {
            MergeState::Running => ENTRY_BYTES as u32,
            MergeState::Finished(lookup) => (ENTRY_BYTES + lookup.content.len()) as u32,
        };
        let builder = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .weigher(count_bytes);
        Self(builder.max_capacity(CAPACITY_BYTES).build())
    }

    /// Returns the result of the table's finished merge, for those fragments of `manifest` whose lookup
    /// is still the one that it merged. Otherwise it starts a merge, unless one is running.
    pub fn take_or_start_merge(
        &self,
        writer: &Writer,
        table: &str,
        manifest: &Arc<Manifest>,
    ) -> Option<KeyLookup> {
        match self.0.get(table) {
            Some(MergeState::Running) => return None,
            Some(MergeState::Finished(mut lookup)) => {
                self.0.invalidate(table);
                // After a drop of the table, an id can belong to another file.
                lookup.fragments.retain(|merged| {
                    manifest.find_fragment(merged.id).is_some_and(|it| {
                        it.file == merged.file && find_key_lookup(it) == find_key_lookup(merged)
                    })
                });
                if !lookup.fragments.is_empty() {
                    return Some(lookup);
                }
            }
            None => {}
        }
        self.start_merge(writer.clone(), table.into(), manifest.clone());
        None
    }

    fn start_merge(&self, writer: Writer, table: String, manifest: Arc<Manifest>) {
        let states = self.0.clone();
        states.insert(table.clone(), MergeState::Running);
        let merge = tokio::spawn(async move {
            let (fragments, max_cost) =
                (manifest.fragments.to_vec(), compute_write_merge_limit(&[]));
            (writer.encode_key_lookup(&manifest.schema, &fragments, max_cost)).await
        });
        // This task also ends the state `Running` after a panic.
        tokio::spawn(async move {
            match merge.await.map_err(Error::internal).flatten() {
                Ok(Some(lookup)) => return states.insert(table, MergeState::Finished(lookup)),
                Ok(None) => {}
                Err(error) => tracing::warn!(table, %error, "cannot merge key lookups"),
            }
            states.invalidate(&table);
        });
    }
}
