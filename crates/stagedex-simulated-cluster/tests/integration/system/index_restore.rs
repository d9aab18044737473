//! The client's side of a restore of indexes. It leaves the uncovered rows to `auto_index`.

use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Fragment, Result};
use stagedex_simulated_cluster::read_fragment;
use stagedex_table::{
    Change, CommitResponse, Committed, IndexRestore, Manifest, ManifestLoader, ReadTarget,
    TableReader, Transaction, VersionRecord,
};

use crate::system::world::{SECOND, TABLE};
use crate::system::writers::Writer;

impl Writer {
    pub async fn restore_indexes(
        &self,
        transaction: &Transaction,
        number: u64,
    ) -> Result<Committed> {
        let reader = TableReader::new(self.store.clone());
        let source = reader
            .resolve_version(TABLE, ReadTarget::Exact(number), SECOND * 30)
            .await?;
        let (id, mut version) = (transaction.id, transaction.base.expect("the table exists"));
        loop {
            let restore = source
                .protect(self.plan_restore(source.manifest(), &version))
                .await;
            let change = Change::RestoreIndexes(self.explain_failure(id, restore)?);
            match self.commit_change(id, change).await? {
                CommitResponse::Closed(outcome) => return outcome.to_result(),
                CommitResponse::Stale { latest } | CommitResponse::StaleSegments { latest } => {
                    version = latest;
                }
            }
            self.world
                .simulation
                .add_mark("restore of indexes evaluated again");
        }
    }

    async fn plan_restore(
        &self,
        source: &Manifest,
        version: &VersionRecord,
    ) -> Result<IndexRestore> {
        let loader = ManifestLoader::new(self.store.clone());
        let latest = loader.load_manifest(TABLE, version).await?;
        let mut revived_ids = RoaringBitmap::new();
        for (fragment, earlier) in latest.list_possibly_revived_fragments(source) {
            let mut offsets = self.read_live_offsets(fragment).await?;
            if let Some(earlier) = earlier {
                offsets -= self.read_live_offsets(earlier).await?;
            }
            if !offsets.is_empty() {
                revived_ids.insert(fragment.id);
            }
        }
        let restore = IndexRestore::new(source, &latest, &revived_ids);
        if restore
            .updates
            .iter()
            .any(|update| !update.replaced_segments.is_empty())
        {
            self.world
                .simulation
                .add_mark("restore of indexes omitted a segment");
        }
        Ok(restore)
    }

    async fn read_live_offsets(&self, fragment: &Fragment) -> Result<RoaringBitmap> {
        let rows = read_fragment(&self.store, &Arc::new(fragment.clone())).await?;
        Ok(rows.into_iter().map(|(offset, _)| offset).collect())
    }
}
