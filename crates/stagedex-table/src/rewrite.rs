//! Translates the rows that are deleted during a compaction to the offsets of its new fragments.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{Fragment, FragmentId, Result};
use stagedex_storage::Store;

use crate::Manifest;

/// One task of a compaction. Its outputs have the live rows of its sources, in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    /// With the deletions that they had when the task was planned.
    pub sources: Vec<Arc<Fragment>>,
    pub output_row_counts: Vec<u32>,
}

impl Rewrite {
    /// Returns the live rows of each source in `latest`. Without a restore, which ends the build, a
    /// fragment's deletions only grow, so these numbers identify them.
    pub fn count_source_rows(&self, latest: &Manifest) -> Vec<(FragmentId, u64)> {
        let count_rows = |id| {
            latest
                .find_fragment(id)
                .map_or(0, |it| it.count_live_rows())
        };
        Vec::from_iter(self.sources.iter().map(|it| (it.id, count_rows(it.id))))
    }
}

/// A source's id, and whether the file is its planned one.
type CacheKey = (FragmentId, bool);

/// Reads the deletions of the sources of one compaction. It keeps each one's planned and latest file.
pub struct DeletionReader {
    store: Store,
    files: Mutex<BTreeMap<CacheKey, (Arc<str>, bytes::Bytes)>>,
}

impl DeletionReader {
    pub fn new(store: Store) -> Self {
        let files = Mutex::default();
        Self { store, files }
    }

    /// Returns, for each output of `rewrite`, the offsets of the rows that `latest` lacks.
    pub async fn find_deleted_offsets(
        &self,
        rewrite: &Rewrite,
        latest: &Manifest,
    ) -> Result<Vec<RoaringBitmap>> {
        let mut start = 0;
        let reads = rewrite.sources.iter().map(|source| {
            let positions = start..start + source.count_live_rows() as u32;
            start = positions.end;
            async move {
                let Some(current) = latest.find_fragment(source.id) else {
                    return Ok(positions.collect());
                };
                if current.deletions == source.deletions {
                    return Ok(RoaringBitmap::new());
                }
                let (omitted, deleted) = try_join(
                    self.read_offsets(source, true),
                    self.read_latest_offsets(current),
                )
                .await?;
                let translate =
                    |offset: u32| positions.start + offset - omitted.rank(offset) as u32;
                Result::Ok((deleted - &omitted).iter().map(translate).collect())
            }
        });
        let positions = try_join_all(Vec::from_iter(reads)).await?;
        let (positions, mut end) = (RoaringBitmap::from_iter(positions.iter().flatten()), 0);
        let slice_positions = |row_count: &u32| {
            let start = end;
            end += row_count;
            positions.range(start..end).map(|it| it - start).collect()
        };
        Ok(rewrite
            .output_row_counts
            .iter()
            .map(slice_positions)
            .collect())
    }

    /// Returns the deleted offsets of `fragment`, which is of the latest version.
    pub async fn read_latest_offsets(&self, fragment: &Fragment) -> Result<RoaringBitmap> {
        self.read_offsets(fragment, false).await
    }

    async fn read_offsets(&self, fragment: &Fragment, is_planned: bool) -> Result<RoaringBitmap> {
        let deletions = fragment.deletions.clone().unwrap_or_default();
        let Some(file) = &deletions.file else {
            return deletions.decode_offsets(&[]);
        };
        let key = (fragment.id, is_planned);
        let cached = self.files.lock().get(&key).cloned();
        let content = match cached.filter(|(path, _)| *path == file.path) {
            Some((_, content)) => content,
            None => self.store.read_file(file).await?,
        };
        let offsets = deletions.decode_offsets(&content);
        self.files.lock().insert(key, (file.path.clone(), content));
        offsets
    }
}
