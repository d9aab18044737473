//! Shards, previews, pushed manifests and derived files.

use std::ops::Range;

use stagedex_core::{DeletionFile, DerivedFile, ErrorKind, FileRef, RowAddress, Segment};
use stagedex_table::*;

use crate::cluster::*;

pub fn get_new_index(request: &mut CommitRequest) -> &mut NewIndex {
    match &mut request.change {
        Change::Build(indexes) => &mut indexes[0],
        change => panic!("expected a build, got {change:?}"),
    }
}

pub fn create_derived_file(file: FileRef, offsets: Range<u32>) -> DerivedFile {
    DerivedFile {
        column_id: 1,
        encoding: "codes".into(),
        offsets,
        file,
    }
}

/// Commits an index whose shard `i` covers the fragments `shards[i]`.
async fn build_shards(cluster: &Cluster, name: &str, shards: &[&[u32]]) {
    let mut request = cluster.prepare_build(name, &[]).await;
    let mut segments = Vec::new();
    for (shard_index, fragment_ids) in (0..).zip(shards) {
        let segment = cluster
            .create_segment(request.transaction, fragment_ids)
            .await;
        segments.push(Segment {
            shard_index,
            ..segment
        });
    }
    get_new_index(&mut request).segments = segments;
    cluster.commit_transaction(request).await.unwrap();
}

/// Returns the fragment ids of each shard, and its number of segments in each index.
async fn describe_shards(cluster: &Cluster) -> Vec<(Vec<u32>, Vec<usize>)> {
    let describe = |shard: std::sync::Arc<Shard>| {
        let ids = shard.fragments.iter().map(|fragment| fragment.id).collect();
        (ids, shard.segments.iter().map(Vec::len).collect())
    };
    let shards = cluster
        .load_latest()
        .await
        .compute_layout()
        .shards()
        .to_vec();
    shards.into_iter().map(describe).collect()
}

#[test]
fn index_with_the_most_shards_assigns_the_fragments() {
    run_seed(0, async |cluster| {
        assert_eq!(describe_shards(&cluster).await, [(vec![], vec![])]);
        for _ in 0..4 {
            cluster.append_rows(1).await;
        }
        build_shards(&cluster, "c", &[&[0, 1, 2, 3]]).await;
        build_shards(&cluster, "b", &[&[0], &[1, 2]]).await;
        build_shards(&cluster, "a", &[&[1], &[0]]).await;
        let expected = [(vec![0, 3], vec![1, 1, 1]), (vec![1, 2], vec![1, 1, 1])];
        assert_eq!(describe_shards(&cluster).await, expected);

        // A rebuild keeps the age of index "b".
        build_shards(&cluster, "b", &[&[0, 1, 2], &[3]]).await;
        let expected = [(vec![0, 1, 2], vec![2, 1, 1]), (vec![3], vec![0, 1, 1])];
        assert_eq!(describe_shards(&cluster).await, expected);
    });
}

#[test]
fn large_table_without_an_index_has_balanced_shards() {
    run_seed(0, async |cluster| {
        let id = cluster.open_transaction(Operation::Append).await.id;
        let mut rows = create_rows(cluster.write_file(id).await, 1);
        for _ in 0..1000 {
            let (file, column_bytes) = (cluster.write_file(id).await, vec![0, 16 << 20]);
            rows.fragments.push(NewFragment {
                file,
                column_bytes,
                ..rows.fragments[0].clone()
            });
        }
        cluster
            .commit_transaction(CommitRequest::new(id, Change::Append(rows)))
            .await
            .unwrap();
        let shards = describe_shards(&cluster).await;
        assert_eq!(shards.len(), 4);
        assert!(
            shards
                .iter()
                .all(|(ids, _)| (200..300).contains(&ids.len()))
        );
    });
}

#[test]
fn preview_equals_the_commit_and_skips_what_does_not_apply() {
    run_seed(0, async |cluster| {
        let empty = cluster.load_latest().await;
        let commit = async |request: CommitRequest| {
            let preview =
                |base: &Manifest| base.preview_change(request.transaction, &request.change);
            let expected = preview(&*cluster.load_latest().await);
            cluster.commit_transaction(request.clone()).await.unwrap();
            assert_eq!(*cluster.load_latest().await, expected);
            preview(&empty)
        };
        commit(cluster.prepare_append(5).await).await;
        let stale_preview = commit(cluster.prepare_build("index", &[0]).await).await;
        assert_eq!(stale_preview.indexes.len(), 1);
        commit(cluster.prepare_append(5).await).await;
        let stale_preview = commit(cluster.prepare_auto_index("index", &[1]).await).await;
        assert_eq!(stale_preview.indexes, []);
        let upsert = cluster.open_transaction(Operation::Upsert).await;
        let stale_preview = commit(
            cluster
                .evaluate_upsert(upsert.id, &upsert.base.unwrap())
                .await,
        )
        .await;
        assert_eq!(stale_preview.count_live_rows(), 1);
    });
}

#[test]
fn preview_keeps_the_deletions_of_an_update_after_another_write() {
    run_seed(0, async |cluster| {
        let append = async || {
            let request = cluster.prepare_append(5).await;
            cluster.commit_transaction(request).await.unwrap();
        };
        append().await;
        let upsert = cluster.open_transaction(Operation::Upsert).await;
        let mut request = cluster
            .evaluate_upsert(upsert.id, &upsert.base.unwrap())
            .await;
        let Change::Update(update) = &mut request.change else {
            panic!("an upsert is an update");
        };
        // The next append gets the id of the update's own fragment, and must not get its deletions.
        let deletions = update.deletions[0].1.clone();
        update.deletions = vec![(0, deletions.clone()), (1, deletions)];
        append().await;
        let preview = cluster
            .load_latest()
            .await
            .preview_change(upsert.id, &request.change);
        let has_rows = |id| preview.find_fragment(id).is_some();
        assert_eq!([0, 1, 2].map(has_rows), [false, true, true]);
    });
}

#[test]
fn preview_keeps_the_deletions_of_a_replacement_after_another_write() {
    run_seed(0, async |cluster| {
        let evaluated_version = cluster.append_rows(5).await.number;
        let id = cluster.open_transaction(Operation::Upsert).await.id;
        let file = cluster.write_file(id).await;
        let delete_rows = |fragment_id, row_count| {
            let rows = (0..row_count).map(|offset| RowAddress::new(fragment_id, offset));
            (fragment_id, DeletionFile::new(file.clone(), rows.collect()))
        };
        let change = Change::Replace(Replacement {
            since_version: 1,
            rows: create_rows(cluster.write_file(id).await, 10),
            indexes: Vec::new(),
            resolution: Some(Box::new(Resolution {
                evaluated_version,
                kept_ids: vec![0],
                deletions: vec![delete_rows(0, 2), delete_rows(1, 3)],
                first_new_id: Some(1),
                indexes: Vec::new(),
            })),
        });
        // It gets the id of the replacement's own fragment.
        cluster.append_rows(5).await;
        let preview = cluster.load_latest().await.preview_change(id, &change);
        let fragments = preview.fragments.iter();
        let row_counts = Vec::from_iter(fragments.map(|it| (it.id, it.count_live_rows())));
        assert_eq!(row_counts, [(0, 3), (2, 7)]);
    });
}

#[test]
fn pushed_and_exported_manifests_equal_the_stored_ones() {
    run_seed(0, async |cluster| {
        let (node, reader) = cluster.start_reader();
        node.set_store_reachable(false);
        cluster.subscribers.0.lock().push(reader.clone());
        let mut previous_id = None;
        for fragment_id in 0..80 {
            previous_id = reader.loader().find_latest_id(TABLE);
            cluster.append_rows(1).await;
            if fragment_id % 30 == 0 {
                cluster.build_index("index", &[fragment_id]).await;
            }
            let pushed = reader
                .loader()
                .find_manifest(TABLE, &cluster.get_head().latest.unwrap());
            assert_eq!(pushed, Some(cluster.load_latest().await));
        }
        let latest = cluster.get_head().latest.unwrap();
        let transfer = |base| {
            let delta = reader
                .loader()
                .export_manifest(TABLE, &latest, base)
                .unwrap();
            ManifestLoader::new(node.store()).import_manifest(TABLE, &delta)
        };
        assert_eq!(transfer(previous_id), None);
        assert_eq!(transfer(None), Some(cluster.load_latest().await));
    });
}

#[test]
fn derived_files_outlive_their_index_unless_one_of_the_same_offsets_replaces_them() {
    run_scenario(async |cluster| {
        cluster.append_rows(4).await;
        let mut written = Vec::new();
        for ranges in [
            [(0, 2..4), (0, 0..2), (7, 0..4)],
            [(0, 0..2), (0, 0..2), (0, 2..3)],
        ] {
            let mut request = cluster.prepare_build("index", &[0]).await;
            for (fragment_id, offsets) in ranges {
                let file =
                    create_derived_file(cluster.write_file(request.transaction).await, offsets);
                written.push(file.clone());
                get_new_index(&mut request)
                    .derived_files
                    .push((fragment_id, file));
            }
            cluster.commit_transaction(request).await.unwrap();
        }
        cluster.run_cleanup_for(HOUR).await;
        let expected = [written[4].clone(), written[0].clone()];
        assert_eq!(
            cluster.load_latest().await.fragments[0].derived_files,
            expected
        );
        for derived in &written {
            assert_eq!(
                cluster.has_object(&derived.file.path),
                expected.contains(derived)
            );
        }
    });
}

#[test]
fn derived_file_of_another_transaction_is_refused() {
    run_seed(0, async |cluster| {
        cluster.append_rows(4).await;
        let other = cluster.open_transaction(Operation::Append).await;
        let file = create_derived_file(cluster.write_file(other.id).await, 0..4);
        let mut build = cluster.prepare_build("index", &[0]).await;
        get_new_index(&mut build)
            .derived_files
            .push((0, file.clone()));
        let mut append = cluster.prepare_append(4).await;
        if let Change::Append(rows) = &mut append.change {
            rows.fragments[0].derived_files.push(file);
        }
        for request in [build, append] {
            assert_eq!(
                get_error_kind(cluster.commit_transaction(request).await),
                ErrorKind::InvalidInput
            );
        }
    });
}
