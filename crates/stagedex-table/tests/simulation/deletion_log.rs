//! Scattered deletions, which the manifest logs instead of writing its chunks again.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{RowAddress, RowChecksum};
use stagedex_table::*;

use crate::cluster::*;

impl Cluster {
    async fn append_copies(&self, fragment_count: usize, row_count: u32) {
        let mut request = self.prepare_append(row_count).await;
        if let Change::Append(rows) = &mut request.change {
            rows.fragments = vec![rows.fragments[0].clone(); fragment_count];
        }
        self.commit_transaction(request).await.unwrap();
    }

    /// Deletes the first live row of each of `ids`, in the table and in `expected`.
    async fn delete_rows(
        &self,
        expected: &mut FragmentList,
        ids: BTreeSet<u32>,
        writes_file: bool,
    ) {
        let transaction = self.open_transaction(Operation::Delete).await;
        let (file, mut deletions) = (self.write_file(transaction.id).await, Vec::new());
        for id in ids {
            let Some(fragment) = expected.find_mut(id) else {
                continue;
            };
            let deleted = fragment.deletions.get_or_insert_default();
            let offset = deleted.rows.row_count as u32;
            deleted.rows = (0..=offset)
                .map(|it| RowAddress::new(id, it))
                .collect::<RowChecksum>();
            deleted.inline_offsets = [&deleted.inline_offsets, &[offset][..]].concat().into();
            if writes_file {
                (deleted.file, deleted.inline_offsets) = (Some(file.clone()), [].into());
            }
            deletions.push((id, deleted.clone()));
            if fragment.count_live_rows() == 0 {
                expected.remove(id);
            }
        }
        let update = RowUpdate {
            evaluated_version: transaction.base.unwrap().id.number,
            new_rows: None,
            row_count: deletions.len() as u64,
            deletions,
            derived_files: Vec::new(),
        };
        let request = CommitRequest::new(transaction.id, Change::Update(update));
        self.commit_transaction(request).await.unwrap();
    }
}

#[test]
fn every_version_loads_the_same_from_any_cached_version_or_delta() {
    run_seed(1, async |cluster| {
        let random = &mut StdRng::seed_from_u64(1);
        cluster.append_copies(700, 8).await;
        let (mut expected, mut versions) =
            (cluster.load_latest().await.fragments.clone(), Vec::new());
        let create_loader = || ManifestLoader::new(cluster.simulation.store());
        for step in 1..80 {
            versions.push((cluster.get_head().latest.unwrap(), expected.clone()));
            if step % 10 == 0 {
                let first_id = cluster.load_latest().await.next_fragment_id;
                cluster.append_copies(13, 8).await;
                let fragments = &cluster.load_latest().await.fragments;
                expected.extend(fragments.iterate_range(first_id..u32::MAX).cloned());
            } else if step == 45 {
                let id = cluster.open_transaction(Operation::Restore).await.id;
                let change = Change::Restore {
                    version: versions[20].0.id.number,
                };
                cluster
                    .commit_transaction(CommitRequest::new(id, change))
                    .await
                    .unwrap();
                expected = versions[20].1.clone();
            } else {
                let id_count = [2, 20, 200][random.random_range(0..3)];
                let ids = (0..id_count).map(|_| random.random_range(0..800)).collect();
                cluster
                    .delete_rows(&mut expected, ids, id_count == 2 && step % 2 == 0)
                    .await;
            }
        }
        for (version, expected) in &versions {
            let (base, _) = &versions[random.random_range(0..versions.len())];
            let (loader, follower) = (create_loader(), create_loader());
            follower.load_manifest(TABLE, base).await.unwrap();
            loader.load_manifest(TABLE, base).await.unwrap();
            for loader in [&loader, &create_loader()] {
                let manifest = loader.load_manifest(TABLE, version).await.unwrap();
                assert_eq!(manifest.fragments.list_changes(expected), []);
            }
            let delta = loader.export_manifest(TABLE, version, Some(base.manifest));
            let imported = follower.import_manifest(TABLE, &delta.unwrap()).unwrap();
            assert_eq!(imported.fragments.list_changes(expected), []);
        }
        cluster.run_cleanup_for(HOUR * 3).await;
        assert_eq!(cluster.load_latest().await.fragments, expected);
    });
}

#[test]
fn scattered_deletions_write_a_fraction_of_the_manifest_and_keep_the_log_short() {
    run_seed(1, async |cluster| {
        cluster.append_copies(10_240, 1000).await;
        let (mut expected, initial_count) = (
            cluster.load_latest().await.fragments.clone(),
            cluster.list_paths().len(),
        );
        for first_id in 0..50 {
            cluster
                .delete_rows(
                    &mut expected,
                    (first_id..10_240).step_by(100).collect(),
                    false,
                )
                .await;
        }
        // The record, one object of the log, one of the 20 chunks, and the file of `delete_rows`.
        assert_eq!((cluster.list_paths().len() - initial_count) / 50, 4);
        cluster.run_cleanup_for(HOUR * 3).await;
        assert_eq!(cluster.load_latest().await.fragments, expected);
        // 20 chunks, and at most one object of the log for each.
        assert!(cluster.list_paths().len() < 50);
    });
}
