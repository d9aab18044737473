//! The choice of shards, and their stability across builds.

use stagedex_build::BuildRequest;
use stagedex_table::Manifest;

use crate::builds::fixture::*;

const EMPTY: Shape = Shape {
    row_count: 0,
    ..AUTO_INDEXED
};

async fn append_fragments(cluster: &Fixture, count: usize) {
    for _ in 0..count {
        cluster.append_large_fragment(TABLE, 100).await.unwrap();
    }
}

/// Returns the shard of each fragment, after checking that no segment spans shards.
fn list_shard_indexes(manifest: &Manifest) -> Vec<u32> {
    assert!(is_fully_covered(manifest));
    for (shard_index, shard) in (0..).zip(manifest.compute_layout().shards()) {
        let mut segments = shard.segments.iter().flatten();
        assert!(segments.all(|entry| entry.segment.shard_index == shard_index));
    }
    manifest.assign_shards()
}

#[test]
fn first_build_stripes_the_fragments_and_trains_one_model() {
    run_scenario(EMPTY, async |cluster| {
        append_fragments(cluster, 6).await;
        cluster.tier.lock().max_shard_bytes = Some(400);
        let manifest = cluster.build_shards(&INDEXES, None).await;
        assert_eq!(list_shard_indexes(&manifest), [0, 1, 2, 0, 1, 2]);
        assert_eq!(cluster.find_files("-model").len(), 1);
        let manifest = cluster.build_shards(&INDEXES, Some(1000)).await;
        assert_eq!(list_shard_indexes(&manifest), [0, 1, 2, 3, 4, 5]);
    });
}

#[test]
fn shards_change_only_in_a_rebuild_of_all_indexes_for_a_different_count() {
    run_scenario(EMPTY, async |cluster| {
        append_fragments(cluster, 12).await;
        let expected = list_shard_indexes(&*cluster.build_shards(&INDEXES, Some(4)).await);
        for (names, tier_count) in [(&INDEXES[..], 3), (&INDEXES, 4), (&["vector"], 24)] {
            cluster.tier.lock().max_shard_bytes = Some(2400 / tier_count);
            assert_eq!(
                list_shard_indexes(&*cluster.build_shards(names, None).await),
                expected
            );
        }
        for tier_count in [5, 6, 3] {
            cluster.tier.lock().max_shard_bytes = Some(2400 / u64::from(tier_count));
            assert_eq!(
                cluster.build_shards(&[], None).await.count_shards(),
                tier_count
            );
        }
    });
}

#[test]
fn rows_appended_during_a_build_get_one_shard_in_all_indexes() {
    for (names, shard_count) in [
        (&INDEXES[..], Some(2)),
        (&INDEXES, Some(3)),
        (&["vector"], None),
    ] {
        run_scenario(EMPTY, async |cluster| {
            append_fragments(cluster, 12).await;
            cluster.build_shards(&INDEXES, Some(3)).await;
            let request = BuildRequest {
                shard_count,
                ..stagedex_simulated_cluster::create_build_request(names)
            };
            let build_id = cluster
                .submit_request(TABLE, &request)
                .await
                .unwrap()
                .build_id;
            append_fragments(cluster, 6).await;
            cluster.expect_commit(&build_id).await;
            cluster.sleep(PAUSE).await;
            let manifest = cluster.verify_latest().await;
            assert_eq!(list_shard_indexes(&manifest).len(), 18);
            assert_eq!(manifest.count_shards(), shard_count.unwrap_or(3));
        });
    }
}

/// Passes the numbers of fragments and segments of each shard and index to `check_counts`, after each
/// append of `fragment_bytes`.
fn check_merges_within_shards(fragment_bytes: u64, check_counts: fn(usize, usize)) {
    run_scenario(EMPTY, async |cluster| {
        let append_fragment = || cluster.append_padded_fragment(TABLE, 100, fragment_bytes);
        for _ in 0..3 {
            append_fragment().await.unwrap();
        }
        let mut expected = list_shard_indexes(&*cluster.build_shards(&INDEXES, Some(3)).await);
        for _ in 0..8 {
            append_fragment().await.unwrap();
            cluster.sleep(LEASE_TIMEOUT).await;
            let manifest = cluster.verify_latest().await;
            let shard_indexes = list_shard_indexes(&manifest);
            assert!(shard_indexes.starts_with(&expected));
            expected = shard_indexes;
            for shard in manifest.compute_layout().shards() {
                for segments in &shard.segments {
                    check_counts(shard.fragments.len(), segments.len());
                }
            }
        }
    });
}

#[test]
fn auto_index_merges_within_each_shard() {
    check_merges_within_shards(1_000_000, |_, segment_count| assert!(segment_count <= 3));
}

#[test]
fn auto_index_rewrites_a_large_segment_only_for_as_many_other_bytes() {
    // By a shard's number of fragments, from 1. Four segments merge, except that one of four large
    // fragments is not rewritten for three others.
    const SEGMENT_COUNTS: [usize; 9] = [1, 2, 3, 1, 2, 3, 4, 2, 3];
    check_merges_within_shards(100 << 20, |fragment_count, segment_count| {
        assert_eq!(segment_count, SEGMENT_COUNTS[fragment_count - 1]);
    });
}
