//! Metadata objects with the content of others, and damaged objects of the archive.

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::Payload;
use stagedex_table::*;

use crate::cluster::*;

#[derive(Serialize, Deserialize)]
pub struct ArchiveRecord {
    pub versions: Vec<(u64, ObjectId)>,
    pub build_outcomes: Vec<ObjectId>,
    pub other_outcomes: Vec<ObjectId>,
}

#[derive(Deserialize)]
struct ManifestRecord {
    fragment_chunks: Vec<ObjectId>,
    indexes: Vec<IndexRecord>,
}

#[derive(Deserialize)]
struct IndexRecord {
    segments: Vec<(SegmentId, ObjectId)>,
}

impl Cluster {
    fn get_metadata<T: serde::de::DeserializeOwned>(&self, id: ObjectId) -> T {
        let path = self.layout.get_metadata_path(id);
        self.simulation.object_store().get_record(&path).unwrap()
    }

    pub fn get_archive(&self) -> ArchiveRecord {
        self.get_metadata(self.get_head().archive.unwrap())
    }

    async fn append_fragments(&self, fragment_count: u32) {
        for _ in 0..fragment_count {
            self.append_rows(1).await;
        }
    }

    async fn read_metadata(&self, id: ObjectId) -> Payload {
        let (store, path) = (self.simulation.store(), self.layout.get_metadata_path(id));
        store.read_payload(&path).await.unwrap().unwrap().value
    }

    async fn write_metadata(&self, id: ObjectId, content: Payload) {
        let (store, path) = (self.simulation.store(), self.layout.get_metadata_path(id));
        store.put_payload(&path, content).await.unwrap();
    }

    /// Starts a leader without a cache too. Returns the previous content.
    async fn replace_metadata(&self, id: ObjectId, content: Payload) -> Payload {
        let previous = self.read_metadata(id).await;
        self.write_metadata(id, content).await;
        self.start_leader(create_settings());
        previous
    }

    /// Copies the stored bytes of `source` to the key of `id`, and starts a leader without a cache.
    /// Returns the previous content.
    async fn copy_metadata(&self, source: ObjectId, id: ObjectId) -> Payload {
        let (previous, objects) = (self.read_metadata(id).await, self.simulation.object_store());
        let body = objects.get_object(&self.layout.get_metadata_path(source));
        objects.replace_object(&self.layout.get_metadata_path(id), body.unwrap());
        self.start_leader(create_settings());
        previous
    }

    fn assert_damaged<T: std::fmt::Debug>(&self, result: Result<T>, id: ObjectId) {
        let error = result.unwrap_err();
        assert!(
            matches!(error.kind, ErrorKind::DamagedFile { .. }),
            "{error}"
        );
        assert!(
            error.message.contains(&self.layout.get_metadata_path(id)),
            "{error}"
        );
    }

    async fn assert_cleanup_fails(&self, id: ObjectId) {
        let paths = self.list_paths();
        self.assert_damaged(
            self.get_coordinator().spawn_cleanup(false).await.unwrap(),
            id,
        );
        assert!(self.list_paths().is_superset(&paths));
    }

    pub async fn verify_archive(&self) -> Vec<Error> {
        let (_, reader) = self.start_reader();
        let lease = reader.resolve_version(TABLE, ReadTarget::Strong, MINUTE);
        lease.await.unwrap().verify_archive().await.unwrap()
    }
}

#[test]
fn manifest_of_another_version_is_neither_read_nor_extended_nor_swept() {
    for number in [4, 5] {
        run_scenario(async |cluster| {
            cluster.append_fragments(4).await;
            let versions = cluster.get_head().recent_versions;
            let id = versions[number - 1].manifest;
            let other = cluster.read_metadata(versions[2].manifest).await;
            let original = cluster.replace_metadata(id, other).await;
            let (_, reader) = cluster.start_reader();
            let lease = reader.resolve_version(TABLE, ReadTarget::Exact(number as u64), MINUTE);
            cluster.assert_damaged(lease.await, id);
            cluster.assert_cleanup_fails(id).await;
            if number == versions.len() {
                let request = OpenRequest::new(Operation::Append, None);
                cluster.assert_damaged(cluster.client.open(TABLE, request).await, id);
            }
            cluster.write_metadata(id, original).await;
            assert_eq!(cluster.append_rows(1).await.number, 6);
            cluster.run_cleanup().await;
        });
    }
}

/// Returns the first chunk of the latest version, and its content after `change`.
fn create_outdated_chunk(
    cluster: &Cluster,
    change: fn(&mut [stagedex_core::Fragment]),
) -> (ObjectId, Payload) {
    let record: ManifestRecord = cluster.get_metadata(cluster.get_head().latest.unwrap().manifest);
    let id = record.fragment_chunks[0];
    let mut fragments: Vec<stagedex_core::Fragment> = cluster.get_metadata(id);
    change(&mut fragments);
    (id, Payload::encode(&fragments))
}

/// A manifest of format 2, without indexes.
#[derive(serde::Serialize, Deserialize)]
struct EarlierRecord {
    version: VersionId,
    schema: stagedex_core::Schema,
    auto_index: bool,
    next_fragment_id: u32,
    row_version: u64,
    restore_version: u64,
    fragment_chunks: Vec<ObjectId>,
    inline_fragments: Vec<stagedex_core::Fragment>,
    indexes: Vec<()>,
    chunk_hashes: Vec<Option<u64>>,
}

#[test]
fn chunk_from_before_an_added_column_is_damaged() {
    run_scenario(async |cluster| {
        cluster.append_fragments(9).await;
        // The hash that release 0.4.0 records must pass to later versions.
        let manifest_id = cluster.get_head().latest.unwrap().manifest;
        let mut record: EarlierRecord = cluster.get_metadata(manifest_id);
        let chunk: Vec<stagedex_core::Fragment> = cluster.get_metadata(record.fragment_chunks[0]);
        let paths = String::from_iter(chunk.iter().map(|fragment| &*fragment.file.path));
        let column_count = 2 * chunk.len() as u64;
        record.chunk_hashes = vec![Some(
            twox_hash::XxHash3_64::oneshot(paths.as_bytes()) ^ column_count,
        )];
        cluster
            .replace_metadata(manifest_id, Payload::encode(&record))
            .await;
        cluster.append_rows(1).await;
        let (id, content) = create_outdated_chunk(&cluster, |chunk| chunk[0].column_bytes.clear());
        let original = cluster.replace_metadata(id, content).await;
        let loader = ManifestLoader::new(cluster.simulation.store());
        let latest = cluster.get_head().latest.unwrap();
        cluster.assert_damaged(loader.load_manifest(TABLE, &latest).await, id);
        cluster.write_metadata(id, original).await;
    });
}

#[test]
fn repaired_chunk_of_an_earlier_release_is_intact_in_later_versions() {
    run_scenario(async |cluster| {
        cluster.append_fragments(8).await;
        let manifest_id = cluster.get_head().latest.unwrap().manifest;
        let manifest = Payload::encode(&cluster.get_metadata::<EarlierRecord>(manifest_id));
        cluster.write_metadata(manifest_id, manifest).await;
        let (id, content) =
            create_outdated_chunk(&cluster, |chunk| chunk[0].file = chunk[1].file.clone());
        let original = cluster.replace_metadata(id, content).await;
        cluster.append_rows(1).await;
        cluster.write_metadata(id, original).await;
        let loader = ManifestLoader::new(cluster.simulation.store());
        let latest = cluster.get_head().latest.unwrap();
        let manifest = loader.load_manifest(TABLE, &latest).await.unwrap();
        assert_eq!(manifest.fragments.len(), 9);
    });
}

#[test]
fn chunk_that_contradicts_its_manifest_is_damaged() {
    run_scenario(async |cluster| {
        cluster.append_fragments(8).await;
        cluster.build_index("index", &[0]).await;
        let earlier = cluster.get_head().latest.unwrap();
        cluster.append_fragments(8).await;
        let request = cluster.prepare_auto_index("index", &[9]).await;
        cluster.commit_transaction(request).await.unwrap();
        let latest = cluster.get_head().latest.unwrap();
        let record: ManifestRecord = cluster.get_metadata(latest.manifest);
        let (fragments, segments) = (&record.fragment_chunks, &record.indexes[0].segments);
        let mut foreign: stagedex_core::Segment = cluster.get_metadata(segments[0].1);
        foreign.files[0].path = foreign.files[0].path.replace(TABLE, "other").into();
        for (id, content) in [
            (fragments[0], cluster.read_metadata(fragments[1]).await),
            (segments[0].1, cluster.read_metadata(segments[1].1).await),
            (segments[0].1, Payload::encode(&foreign)),
        ] {
            let original = cluster.replace_metadata(id, content).await;
            for version in [earlier, latest] {
                let loader = ManifestLoader::new(cluster.simulation.store());
                cluster.assert_damaged(loader.load_manifest(TABLE, &version).await, id);
            }
            cluster.write_metadata(id, original).await;
        }
    });
}

#[test]
fn chunk_with_an_impossible_count_or_offset_is_damaged() {
    fn delete_rows(fragment: &mut stagedex_core::Fragment, row_count: u64, offsets: &[u32]) {
        let deletions = fragment.deletions.get_or_insert_default();
        (deletions.rows.row_count, deletions.inline_offsets) = (row_count, offsets.into());
    }
    run_scenario(async |cluster| {
        cluster.append_fragments(8).await;
        cluster.build_index("index", &[0]).await;
        let latest = cluster.get_head().latest.unwrap();
        let record: ManifestRecord = cluster.get_metadata(latest.manifest);
        let segment_id = record.indexes[0].segments[0].1;
        let mut segment: stagedex_core::Segment = cluster.get_metadata(segment_id);
        segment.shard_index = u32::MAX;
        // Each fragment has one row.
        for (id, content) in [
            create_outdated_chunk(&cluster, |it| delete_rows(&mut it[0], u64::MAX, &[])),
            create_outdated_chunk(&cluster, |it| delete_rows(&mut it[0], 1, &[1])),
            create_outdated_chunk(&cluster, |it| delete_rows(&mut it[0], 0, &[0])),
            create_outdated_chunk(&cluster, |it| it[0].column_bytes.fill(u64::MAX)),
            create_outdated_chunk(&cluster, |it| it[0].file.size_bytes = u64::MAX),
            (segment_id, Payload::encode(&segment)),
        ] {
            let original = cluster.replace_metadata(id, content).await;
            let loader = ManifestLoader::new(cluster.simulation.store());
            cluster.assert_damaged(loader.load_manifest(TABLE, &latest).await, id);
            cluster.write_metadata(id, original).await;
        }
    });
}

#[test]
fn deletion_log_with_an_impossible_count_or_position_is_damaged() {
    #[derive(Serialize)]
    struct DeletionLog {
        first_position: u64,
        objects: Vec<ObjectId>,
        inline_entries: [(u32, [u32; 1], u64, u64); 1],
    }
    #[derive(Serialize)]
    struct Record<'a> {
        #[serde(flatten)]
        earlier: &'a EarlierRecord,
        deletion_log: DeletionLog,
        log_positions: [Option<u64>; 1],
    }
    run_scenario(async |cluster| {
        for _ in 0..8 {
            cluster.append_rows(2).await;
        }
        let latest = cluster.get_head().latest.unwrap();
        let earlier = &cluster.get_metadata(latest.manifest);
        // Only the first case is valid.
        let cases = [(1, 1, 5), (1, u64::MAX, 5), (2, 1, 5), (1, 1, 4), (1, 1, 6)];
        for (index, (offset, deleted_count, position)) in cases.into_iter().enumerate() {
            let record = Record {
                earlier,
                deletion_log: DeletionLog {
                    first_position: 5,
                    objects: Vec::new(),
                    inline_entries: [(0, [offset], deleted_count, 0)],
                },
                log_positions: [Some(position)],
            };
            let content = Payload::encode(&record);
            let original = cluster.replace_metadata(latest.manifest, content).await;
            let loader = ManifestLoader::new(cluster.simulation.store());
            match loader.load_manifest(TABLE, &latest).await {
                result if index > 0 => cluster.assert_damaged(result, latest.manifest),
                result => assert_eq!(result.unwrap().count_live_rows(), 15),
            }
            cluster.write_metadata(latest.manifest, original).await;
        }
    });
}

#[test]
fn head_with_an_impossible_counter_is_damaged_and_cleanup_deletes_nothing() {
    let edits: [fn(&mut Head); 9] = [
        |head| head.expiry_serial = head.next_serial,
        |head| head.next_serial -= 1,
        |head| head.next_serial = u64::MAX,
        |head| head.sequence = u64::MAX,
        |head| head.epoch = u64::MAX,
        |head| head.next_transaction_number = u64::MAX,
        |head| head.latest.as_mut().unwrap().id.number = 0,
        |head| head.latest.as_mut().unwrap().id.number = u64::MAX,
        |head| head.latest.as_mut().unwrap().id.incarnation = u64::MAX,
    ];
    for edit in edits {
        run_seed(0, async |cluster| {
            cluster.append_fragments(3).await;
            let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
            let (original, paths) = (cluster.get_head(), cluster.list_paths());
            let mut head = original.clone();
            edit(&mut head);
            store.put_record(&path, &head).await.unwrap();
            let pass = cluster.start_leader(create_settings()).spawn_cleanup(false);
            let errors = [
                pass.await.unwrap().err(),
                cluster.start_reader().1.list_versions(TABLE).await.err(),
            ];
            for error in errors {
                let kind = error.map(|error| error.kind);
                assert!(matches!(kind, Some(ErrorKind::DamagedFile { .. })));
            }
            assert_eq!(cluster.list_paths(), paths);
            store.put_record(&path, &original).await.unwrap();
            cluster.start_leader(create_settings());
            assert_eq!(cluster.append_rows(1).await.number, 5);
        });
    }
}

#[test]
fn archive_object_with_the_content_of_its_predecessor_is_damaged() {
    run_scenario(async |cluster| {
        let get_ids = || {
            [
                cluster.get_head().archive.unwrap(),
                cluster.get_archive().versions[0].1,
            ]
        };
        cluster.append_fragments(40).await;
        let earlier_ids = get_ids();
        cluster.append_fragments(40).await;
        for (id, earlier_id) in get_ids().into_iter().zip(earlier_ids) {
            let other = cluster.read_metadata(earlier_id).await;
            let original = cluster.replace_metadata(id, other).await;
            cluster.assert_cleanup_fails(id).await;
            assert_eq!(cluster.verify_archive().await.len(), 1);
            let (_, reader) = cluster.start_reader();
            cluster.assert_damaged(reader.list_versions(TABLE).await, id);
            let lease = reader.resolve_version(TABLE, ReadTarget::Exact(50), MINUTE);
            cluster.assert_damaged(lease.await, id);
            cluster.write_metadata(id, original).await;
        }
    });
}

#[test]
fn damaged_version_chunk_stops_only_the_sweep_until_it_is_repaired_or_expires() {
    for is_repaired in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_fragments(40).await;
            let id = cluster.get_archive().versions[0].1;
            let original = cluster
                .replace_metadata(id, Payload::encode("damage"))
                .await;
            cluster.append_fragments(70).await;
            cluster.assert_cleanup_fails(id).await;
            cluster.start_leader(create_settings());
            cluster.assert_cleanup_fails(id).await;
            assert_eq!(cluster.verify_archive().await.len(), 1);
            if is_repaired {
                cluster.write_metadata(id, original).await;
            } else {
                cluster.simulation.sleep(MINUTE * 16).await;
            }
            cluster.run_cleanup().await;
            assert_eq!(cluster.verify_archive().await, []);
            let versions = cluster.start_reader().1.list_versions(TABLE).await.unwrap();
            assert_eq!(versions.len(), if is_repaired { 111 } else { 1 });
            assert_eq!(cluster.load_latest().await.count_live_rows(), 110);
        });
    }
}

#[test]
fn earlier_archive_record_whose_chunk_was_swept_stops_writes() {
    run_scenario(async |cluster| {
        cluster.append_fragments(40).await;
        let mut earlier = cluster.get_archive();
        // The record of an idle table lists no outcomes.
        earlier.other_outcomes.clear();
        cluster.append_fragments(40).await;
        cluster.run_cleanup().await;
        let id = cluster.get_head().archive.unwrap();
        let original = cluster
            .replace_metadata(id, Payload::encode(&earlier))
            .await;
        let request = OpenRequest::new(Operation::Append, Some("key"));
        let result = cluster.client.open(TABLE, request).await;
        cluster.assert_damaged(result, earlier.versions[0].1);
        cluster.write_metadata(id, original).await;
        assert_eq!(cluster.append_rows(1).await.number, 82);
    });
}

#[test]
fn version_chunk_with_the_content_of_its_predecessor_stops_only_the_sweep() {
    run_scenario(async |cluster| {
        cluster.append_fragments(40).await;
        let earlier = cluster.get_archive().versions[0].1;
        cluster.append_fragments(40).await;
        let id = cluster.get_archive().versions[0].1;
        cluster.copy_metadata(earlier, id).await;
        cluster.append_fragments(40).await;
        cluster.start_leader(create_settings());
        cluster.assert_cleanup_fails(id).await;
        let (_, reader) = cluster.start_reader();
        let record = reader.find_version(TABLE, 81).await.unwrap();
        assert_eq!(record.unwrap().id.number, 81);
        assert!(reader.find_version(TABLE, 122).await.unwrap().is_none());
        cluster.simulation.sleep(MINUTE * 16).await;
        cluster.run_cleanup().await;
        assert_eq!(cluster.verify_archive().await, []);
        assert_eq!(cluster.load_latest().await.count_live_rows(), 120);
    });
}

#[test]
fn version_chunk_that_lacks_a_pinned_version_stops_the_sweep() {
    run_scenario(async |cluster| {
        cluster.append_fragments(40).await;
        let earlier = cluster
            .read_metadata(cluster.get_archive().versions[0].1)
            .await;
        let objects = cluster.simulation.object_store();
        let get_path = || {
            cluster
                .layout
                .get_metadata_path(cluster.get_archive().versions[0].1)
        };
        let earlier_body = objects.get_object(&get_path()).unwrap();
        cluster.append_fragments(40).await;
        let id = cluster.get_archive().versions[0].1;
        let (_, reader) = cluster.start_reader();
        let lease = reader.resolve_version(TABLE, ReadTarget::Exact(50), MINUTE);
        let lease = lease.await.unwrap();
        let work = async {
            cluster.run_cleanup_for(MINUTE * 20).await;
            assert!(
                cluster
                    .get_head()
                    .held_serials
                    .contains(&lease.record().id.serial())
            );
            // This content is valid at its new key, like that of format 2. The stored bytes are not.
            let original = cluster.replace_metadata(id, earlier).await;
            cluster.assert_cleanup_fails(id).await;
            assert_eq!(cluster.verify_archive().await.len(), 1);
            objects.replace_object(&get_path(), earlier_body);
            cluster.assert_cleanup_fails(id).await;
            assert_eq!(cluster.verify_archive().await.len(), 1);
            cluster.append_rows(1).await;
            cluster.write_metadata(id, original).await;
            lease.verify_manifest().await
        };
        lease.protect(work).await.unwrap();
    });
}

#[test]
fn file_list_of_a_swept_version_reports_no_damage() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let (_, reader) = cluster.start_reader();
        let lease = reader.resolve_version(TABLE, ReadTarget::Strong, MINUTE);
        let lease = lease.await.unwrap();
        cluster.append_rows(1).await;
        cluster.run_cleanup_for(MINUTE * 20).await;
        assert_eq!(get_error_kind(lease.list_files().await), ErrorKind::Expired);
    });
}

#[test]
fn damaged_outcome_chunk_stops_writes_until_its_idempotency_keys_have_expired() {
    for is_build in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_rows(1).await;
            cluster.build_index("index", &[0]).await;
            cluster.append_fragments(40).await;
            let archive = cluster.get_archive();
            let id = if is_build {
                archive.build_outcomes[0]
            } else {
                archive.other_outcomes[0]
            };
            cluster
                .replace_metadata(id, Payload::encode("damage"))
                .await;
            for delay in [MINUTE * 115, MINUTE * 6] {
                let request = OpenRequest::new(Operation::Append, Some("key"));
                cluster.assert_damaged(cluster.client.open(TABLE, request).await, id);
                cluster.assert_cleanup_fails(id).await;
                cluster.simulation.sleep(delay).await;
            }
            cluster.append_rows(1).await;
            cluster.run_cleanup().await;
            assert_eq!(cluster.verify_archive().await, []);
            cluster.start_leader(create_settings());
            cluster.append_rows(1).await;
            assert_eq!(cluster.load_latest().await.count_live_rows(), 43);
        });
    }
}

#[test]
fn verify_lists_the_later_objects_of_an_older_head_whose_archive_was_swept() {
    run_scenario(async |cluster| {
        cluster.append_fragments(40).await;
        let older_head = cluster.get_head();
        cluster.append_fragments(40).await;
        cluster.run_cleanup().await;
        let (head, latest) = (cluster.get_head(), cluster.load_latest().await);
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        store.put_record(&path, &older_head).await.unwrap();
        let errors = cluster.verify_archive().await;
        for fragment in &latest.fragments {
            let is_listed = errors
                .iter()
                .any(|error| error.message.contains(&*fragment.file.path));
            assert_eq!(is_listed, fragment.id >= 40);
        }
        store.put_record(&path, &head).await.unwrap();
    });
}

#[test]
fn outcome_chunk_with_the_content_of_its_predecessor_is_damaged() {
    run_scenario(async |cluster| {
        cluster.append_fragments(40).await;
        let earlier_id = cluster.get_archive().other_outcomes[0];
        cluster.append_fragments(40).await;
        let id = cluster.get_archive().other_outcomes[0];
        cluster.copy_metadata(earlier_id, id).await;
        assert_eq!(cluster.verify_archive().await.len(), 1);
        let request = OpenRequest::new(Operation::Append, Some("key"));
        cluster.assert_damaged(cluster.client.open(TABLE, request).await, id);
    });
}

#[test]
fn fragment_chunk_with_the_content_of_another_stops_the_sweep() {
    run_scenario(async |cluster| {
        cluster.append_fragments(16).await;
        let record: ManifestRecord =
            cluster.get_metadata(cluster.get_head().latest.unwrap().manifest);
        // Only cleanup reads the chunks of a superseded version.
        cluster.replace_rows().await;
        let (id, other_id) = (record.fragment_chunks[0], record.fragment_chunks[1]);
        let original = cluster.copy_metadata(other_id, id).await;
        cluster.assert_cleanup_fails(id).await;
        cluster.write_metadata(id, original).await;
    });
}

impl Cluster {
    /// Rewrites the object `id` in format 2, which is valid at any key.
    async fn unbind_metadata(&self, id: ObjectId, mut content: Payload) {
        content.format_version = 2;
        self.replace_metadata(id, content).await;
    }

    fn get_outcomes_of_format_2(&self, id: ObjectId) -> Payload {
        let mut outcomes: Vec<Outcome> = self.get_metadata(id);
        outcomes
            .iter_mut()
            .for_each(|it| it.transaction.format_version = 2);
        Payload::encode(&outcomes)
    }
}

#[test]
fn unbound_outcome_chunk_with_the_content_of_its_predecessor_is_damaged() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..40).await;
        let earlier = cluster.get_outcomes_of_format_2(cluster.get_archive().other_outcomes[0]);
        cluster.build_index("index", &[]).await;
        cluster.append_keys(40..80).await;
        let id = cluster.get_archive().other_outcomes[0];
        let original = cluster.get_outcomes_of_format_2(id);

        cluster.unbind_metadata(id, earlier).await;
        assert_eq!(cluster.verify_archive().await.len(), 1);
        cluster.assert_damaged(cluster.try_append("50").await, id);

        cluster.unbind_metadata(id, original).await;
        cluster.check_recovery(80).await;
    });
}

#[test]
#[should_panic(expected = "L75")]
fn unbound_fragment_chunk_from_before_a_delete_is_damaged() {
    run_seed(0, async |cluster| {
        cluster.append_fragments(9).await;
        let (id, earlier) = create_outdated_chunk(&cluster, |_| {});
        let upsert = cluster.open_transaction(Operation::Upsert).await;
        let mut request = cluster
            .evaluate_upsert(upsert.id, &upsert.base.unwrap())
            .await;
        let Change::Update(update) = &mut request.change else {
            unreachable!();
        };
        update.deletions.truncate(1);
        cluster.commit_transaction(request).await.unwrap();
        let latest = cluster.get_head().latest.unwrap();
        let mut record: EarlierRecord = cluster.get_metadata(latest.manifest);
        record.chunk_hashes.clear();
        assert_ne!(record.fragment_chunks[0], id);
        cluster
            .unbind_metadata(latest.manifest, Payload::encode(&record))
            .await;
        cluster
            .unbind_metadata(record.fragment_chunks[0], earlier)
            .await;

        let loader = ManifestLoader::new(cluster.simulation.store());
        assert!(loader.load_manifest(TABLE, &latest).await.is_err(), "L75");
    });
}
