//! Compares derived layouts with the definition of shards.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{IndexKind, IndexSpec, Schema, Segment};

use super::super::fragment_list::tests::create_fragment;
use super::*;
use crate::{SegmentId, TransactionId, VersionId};

const TRANSACTION: TransactionId = TransactionId {
    number: 1,
    request_id: 1,
};

fn create_manifest() -> Manifest {
    let create_index = |creation_version: u64| Index {
        spec: Arc::new(IndexSpec {
            name: creation_version.to_string(),
            kind: IndexKind::Scalar {
                column: "id".into(),
            },
        }),
        build_id: TRANSACTION,
        build_version: creation_version,
        creation_version,
        segments: Vec::new(),
    };
    Manifest {
        version: VersionId {
            incarnation: 0,
            number: 3,
        },
        schema: Arc::new(Schema::new("id")),
        auto_index: true,
        replica_count: 1,
        fragments: FragmentList::default(),
        indexes: [2, 3].map(create_index).into(),
        next_fragment_id: 0,
        row_version: 1,
        write_version: 1,
        restore_version: 0,
        erasure: Default::default(),
        layout_cache: LayoutCache::default(),
    }
}

fn change_manifest(manifest: &mut Manifest, random: &mut StdRng) {
    let (id, index) = (
        random.random_range(0..60),
        &mut manifest.indexes[random.random_range(0..2)],
    );
    match random.random_range(0..8) {
        0 => manifest.fragments.remove(id),
        1 => index.segments.retain(|_| random.random_bool(0.85)),
        2 | 3 => {
            let ids = RoaringBitmap::from_iter((0..6).map(|_| random.random_range(0..60)));
            index.segments.push(IndexSegment {
                id: SegmentId {
                    transaction: TRANSACTION,
                    ordinal: random.random(),
                },
                segment: Arc::new(Segment {
                    fragment_ids: ids - index.compute_coverage(),
                    shard_index: random.random_range(0..3),
                    ..Segment::default()
                }),
            });
        }
        _ => manifest
            .fragments
            .insert(create_fragment(id, random.random_range(1..100))),
    }
}

fn find_expected_shard(manifest: &Manifest, fragment: &Fragment) -> u32 {
    let positions = compute_precedence(manifest).into_iter();
    let mut entries = positions.flat_map(|position| &manifest.indexes[position].segments);
    let hash = XxHash3_64::oneshot(fragment.file.path.as_bytes());
    let entry = entries.find(|entry| entry.segment.fragment_ids.contains(fragment.id));
    entry.map_or((hash % u64::from(manifest.count_shards())) as u32, |it| {
        it.segment.shard_index
    })
}

fn check_layout(manifest: &Manifest) {
    let (layout, fragments) = (manifest.compute_layout(), manifest.fragments.iter());
    assert_eq!(layout.shards().len() as u32, manifest.count_shards());
    for (shard_index, shard) in (0..).zip(layout.shards()) {
        let expected = fragments
            .clone()
            .filter(|it| find_expected_shard(manifest, it) == shard_index);
        assert!(shard.fragments.iter().eq(expected.clone()));
        assert!(
            shard
                .fragment_ids
                .iter()
                .eq(expected.clone().map(|it| it.id))
        );
        assert_eq!(
            shard.totals.live_row_count,
            expected.map(|it| it.count_live_rows()).sum::<u64>()
        );
        for (position, index) in manifest.indexes.iter().enumerate() {
            let entries = index.segments.iter();
            let expected =
                entries.filter(|it| !it.segment.fragment_ids.is_disjoint(&shard.fragment_ids));
            assert!(expected.eq(&shard.segments[position]));
        }
    }
    for (position, index) in manifest.indexes.iter().enumerate() {
        let ids = RoaringBitmap::from_iter(fragments.clone().map(|it| it.id));
        assert_eq!(
            layout.collect_uncovered_ids(position),
            ids - index.compute_coverage()
        );
        let expected = index.segments.iter().map(|entry| {
            let covered = fragments
                .clone()
                .filter(|it| entry.segment.fragment_ids.contains(it.id));
            covered.map(|it| it.count_live_rows()).sum::<u64>()
        });
        assert!(layout.count_segment_rows(position).eq(expected));
    }
}

#[test]
fn layout_is_independent_of_the_cached_one() {
    for seed in 0..10 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut manifest, mut versions) = (create_manifest(), Vec::new());
        for _ in 0..200 {
            for _ in 0..random.random_range(1..5) {
                change_manifest(&mut manifest, random);
            }
            check_layout(&manifest);
            versions.push(manifest.clone());
            if random.random_bool(0.2) {
                check_layout(&versions[random.random_range(0..versions.len())]);
            }
        }
    }
}
