//! New rows are committed together with their segments, once the query tier is ready for them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use serde_json::json;
use stagedex_core::{FileRef, IndexKind, IndexSpec, Metric, Result, RowAddress, RowChecksum};
use stagedex_search::get_index_type;
use stagedex_storage::EncodedFile;
use stagedex_table::ReadTarget::Strong;
use stagedex_table::*;
use stagedex_writer::RowBody;
use tokio::sync::Semaphore;

use crate::cluster::{Cluster, TABLE, create_object_body};

fn create_rows(ids: Range<u32>) -> RowBody {
    let create_row = |id: u32| {
        let embedding: Vec<_> = (1..9).map(|axis| f64::from(id * axis).sin()).collect();
        json!({"id": id, "value": id % 7, "title": format!("row {id}"), "embedding": embedding})
    };
    create_object_body(ids.map(create_row).collect())
}

/// Creates or replaces three indexes, which cover no existing row.
async fn commit_empty_indexes(cluster: &Cluster) {
    let kinds = [
        (
            "scalar",
            IndexKind::Scalar {
                column: "value".into(),
            },
        ),
        (
            "text",
            IndexKind::Text {
                columns: vec!["title".into()],
                tokenizer: None,
                positions: true,
                tokenizer_version: stagedex_core::TOKENIZER_VERSION,
            },
        ),
        (
            "vector",
            IndexKind::Vector {
                column: "embedding".into(),
                metric: Metric::L2,
                partition_count: None,
                quantizer: None,
                target_recall: None,
            },
        ),
    ];
    let indexes = kinds.map(|(name, kind)| NewIndex {
        spec: IndexSpec {
            name: name.into(),
            kind,
        },
        segments: Vec::new(),
        derived_files: Vec::new(),
    });
    let status = cluster
        .client
        .open(TABLE, OpenRequest::new(Operation::Build, None))
        .await;
    let Ok(TransactionStatus::Open(open)) = status else {
        panic!("the build did not open: {status:?}")
    };
    let request = CommitRequest::new(open.transaction.id, Change::Build(indexes.into()));
    cluster
        .client
        .commit_and_close(TABLE, request)
        .await
        .unwrap()
        .to_result()
        .unwrap();
}

async fn create_cluster() -> Cluster {
    let cluster = Cluster::with_auto_index(true).await;
    commit_empty_indexes(&cluster).await;
    cluster
        .create_writer()
        .append(TABLE, create_rows(0..500), None)
        .await
        .unwrap();
    cluster
}

/// Returns the fragment ids of each segment, after checking that every index has those same
/// segments, and that each holds exactly the rows of its fragments.
async fn list_segments(cluster: &Cluster) -> Vec<Vec<u32>> {
    let manifest = cluster.read_manifest(Strong).await;
    let files = cluster
        .store
        .create_file_source(tokio::runtime::Handle::current());
    let list_indexes = move || {
        let mut listings = Vec::new();
        for index in &manifest.indexes {
            let mut listing = Vec::new();
            for IndexSegment { segment, .. } in &index.segments {
                let mut actual = RowChecksum::default();
                let translate = |row: &RowAddress| {
                    RowAddress::new(
                        segment.fragment_id_map.get_fragment_id(row.fragment_id()),
                        row.offset(),
                    )
                };
                get_index_type(&index.spec.kind)
                    .visit_rows(segment, &files, &mut |rows| {
                        actual += rows.iter().map(translate).collect()
                    })
                    .unwrap();
                let list_rows = |id| {
                    (0..manifest.find_fragment(id).unwrap().row_count)
                        .map(move |offset| RowAddress::new(id, offset))
                };
                assert_eq!(
                    actual,
                    segment.fragment_ids.iter().flat_map(list_rows).collect()
                );
                listing.push(Vec::from_iter(&segment.fragment_ids));
            }
            listings.push(listing);
        }
        listings.dedup();
        assert_eq!(listings.len(), 1, "{listings:?}");
        listings.remove(0)
    };
    tokio::task::spawn_blocking(list_indexes).await.unwrap()
}

/// Returns the number of rows in the BM25 statistics.
async fn count_text_rows(cluster: &Cluster) -> usize {
    let manifest = cluster.read_manifest(Strong).await;
    let files = cluster
        .store
        .create_file_source(tokio::runtime::Handle::current());
    let count_rows = move || {
        let (index, mut row_count) = (manifest.find_index("text").unwrap(), 0);
        assert_eq!(manifest.list_uncovered_fragments(index), []);
        for entry in &index.segments {
            get_index_type(&index.spec.kind)
                .visit_rows(&entry.segment, &files, &mut |rows| row_count += rows.len())
                .unwrap();
        }
        row_count
    };
    tokio::task::spawn_blocking(count_rows).await.unwrap()
}

#[tokio::test]
async fn text_segments_omit_the_rows_that_a_rebased_update_discards() {
    for replaced_count in [4, 10] {
        let cluster = create_cluster().await;
        // The update is too large to start over.
        let create_row = |id| json!({"id": id, "title": "word ".repeat(30_000)});
        let body = create_object_body((0..10).map(create_row).collect());
        let held = cluster
            .hold_commit(async |writer| writer.update(TABLE, body, None).await)
            .await;
        cluster
            .create_writer()
            .upsert(TABLE, create_rows(0..replaced_count), None)
            .await
            .unwrap();
        assert_eq!(held.await.unwrap().row_count, 10);
        assert_eq!(
            count_text_rows(&cluster).await,
            500 + replaced_count as usize + 10
        );
    }
}

#[tokio::test]
async fn text_segments_omit_the_earlier_rows_of_a_repeated_key() {
    let cluster = create_cluster().await;
    let rows = json!([{"id": 500, "title": "first"}, {"id": 500, "title": "second"}]);
    cluster
        .create_writer()
        .upsert(TABLE, create_object_body(rows), None)
        .await
        .unwrap();
    assert_eq!(count_text_rows(&cluster).await, 501);
}

#[tokio::test]
async fn restore_of_indexes_omits_text_segments_of_fragments_replaced_meanwhile() {
    let cluster = create_cluster().await;
    let writer = cluster.create_writer();
    let version = cluster.read_manifest(Strong).await.version.number;
    writer
        .append(TABLE, create_rows(500..510), None)
        .await
        .unwrap();
    let held = cluster
        .hold_commit(async move |writer| writer.restore_indexes(TABLE, version, None).await)
        .await;
    // Like a compaction, these commits move the rows and leave no segment of their old fragments.
    writer
        .upsert(TABLE, create_rows(0..510), None)
        .await
        .unwrap();
    commit_empty_indexes(&cluster).await;
    held.await.unwrap();
    assert_eq!(count_text_rows(&cluster).await, 510);
}

async fn append_parts(cluster: &Cluster, part_count: u32) {
    let id = cluster
        .create_writer()
        .open_append(TABLE, None)
        .await
        .unwrap();
    for index in (0..part_count).rev() {
        cluster
            .create_writer()
            .write_part(TABLE, id, index, create_rows(0..index + 1))
            .await
            .unwrap();
    }
    cluster
        .create_writer()
        .commit_append(TABLE, id, part_count)
        .await
        .unwrap();
}

#[tokio::test]
async fn every_write_commits_segments_that_share_the_model() {
    let cluster = create_cluster().await;
    let writer = cluster.create_writer();
    writer
        .append(TABLE, create_rows(500..501), None)
        .await
        .unwrap();
    writer.upsert(TABLE, create_rows(5..9), None).await.unwrap();
    append_parts(&cluster, 3).await;
    assert_eq!(
        list_segments(&cluster).await,
        [[0], [1], [2], [3], [4], [5]]
    );
    let manifest = cluster.read_manifest(Strong).await;
    let segments = &manifest.find_index("vector").unwrap().segments;
    assert!(
        segments
            .iter()
            .all(|entry| entry.segment.files[0] == segments[0].segment.files[0])
    );
}

#[tokio::test]
async fn an_append_of_many_parts_adds_few_segments() {
    let cluster = create_cluster().await;
    append_parts(&cluster, 40).await;
    let segments = list_segments(&cluster).await;
    assert_eq!(segments[16..], [vec![16], Vec::from_iter(17..=40)]);
}

#[tokio::test]
async fn rows_are_encoded_again_after_a_rebuild() {
    let cluster = create_cluster().await;
    let append = cluster
        .hold_commit(async |w| w.append(TABLE, create_rows(500..510), None).await)
        .await;
    let upsert = cluster
        .hold_commit(async |w| w.upsert(TABLE, create_rows(0..3), None).await)
        .await;
    commit_empty_indexes(&cluster).await;
    append.await.unwrap();
    upsert.await.unwrap();
    assert_eq!(list_segments(&cluster).await, [[1], [2]]);
}

#[tokio::test]
async fn segments_of_a_dropped_index_are_discarded() {
    let cluster = create_cluster().await;
    let append = cluster
        .hold_commit(async |w| w.append(TABLE, create_rows(500..510), None).await)
        .await;
    cluster
        .client
        .drop_index(TABLE, "vector", None)
        .await
        .unwrap();
    append.await.unwrap();
    assert_eq!(cluster.read_manifest(Strong).await.indexes.len(), 2);
    assert_eq!(list_segments(&cluster).await, [[0], [1]]);
}

#[tokio::test]
async fn a_damaged_model_does_not_refuse_rows() {
    let cluster = create_cluster().await;
    let model_file = cluster.read_manifest(Strong).await.indexes[2].segments[0]
        .segment
        .files[0]
        .clone();
    cluster.store.delete(&[model_file.path]).await.unwrap();
    cluster
        .create_writer()
        .append(TABLE, create_rows(500..510), None)
        .await
        .unwrap();
    let manifest = cluster.read_manifest(Strong).await;
    let counts = manifest
        .indexes
        .iter()
        .map(|index| manifest.list_uncovered_fragments(index).len());
    assert_eq!(Vec::from_iter(counts), [0, 0, 1]);
}

/// A query tier that is ready once `readiness` has a permit.
#[derive(Clone)]
struct SlowTier {
    readiness: Arc<Semaphore>,
    events: Arc<Mutex<Vec<String>>>,
    attached_files: Arc<Mutex<BTreeSet<FileRef>>>,
}

impl Publisher for SlowTier {
    fn start_publication(&self, _: &str, _: TransactionId) -> Box<dyn Publication> {
        Box::new(self.clone())
    }

    fn choose_shard_count(&self, _: &stagedex_table::TableDemand) -> u32 {
        1
    }

    fn push_manifest(&self, _: &str, _: VersionRecord, _: ManifestDelta) {}
}

#[async_trait]
impl Publication for SlowTier {
    fn announce_change(&self, _: Change) {}

    fn attach_files(&self, files: &[EncodedFile]) {
        *self.attached_files.lock().unwrap() = files.iter().map(|it| it.file.clone()).collect();
    }

    async fn prepare_change(&self, _: Change) -> Result<()> {
        self.events.lock().unwrap().push("prepare".into());
        drop(self.readiness.acquire().await);
        Ok(())
    }

    fn record_commit(&self, version: VersionId) {
        self.events.lock().unwrap().push(version.number.to_string());
    }
}

#[tokio::test]
async fn a_write_waits_for_the_tier_and_blocks_no_other() {
    let cluster = create_cluster().await;
    let tier = SlowTier {
        readiness: Semaphore::new(0).into(),
        events: Arc::default(),
        attached_files: Arc::default(),
    };
    let writer = cluster
        .create_writer()
        .with_publisher(Arc::new(tier.clone()));
    let overtake = async {
        while tier.events.lock().unwrap().is_empty() {
            tokio::task::yield_now().await;
        }
        let result = cluster
            .create_writer()
            .append(TABLE, create_rows(0..1), None)
            .await;
        tier.readiness.add_permits(1);
        result
    };
    let (upsert, append) = tokio::join!(writer.upsert(TABLE, create_rows(0..2), None), overtake);
    assert_eq!((append.unwrap().version, upsert.unwrap().version), (4, 5));
    writer.append(TABLE, create_rows(0..1), None).await.unwrap();
    writer.delete(TABLE, "id = 7", None).await.unwrap();
    writer.restore_table(TABLE, 3, None).await.unwrap();
    assert_eq!(
        tier.events.lock().unwrap().join(" "),
        "prepare prepare 5 prepare 6 prepare 7 prepare 8"
    );
}

#[tokio::test]
async fn a_small_write_attaches_all_of_its_files() {
    let cluster = create_cluster().await;
    let tier = SlowTier {
        readiness: Semaphore::new(1).into(),
        events: Arc::default(),
        attached_files: Arc::default(),
    };
    let writer = cluster
        .create_writer()
        .with_publisher(Arc::new(tier.clone()));
    let list_files =
        async || BTreeSet::from_iter(cluster.read_manifest(Strong).await.iterate_files().cloned());
    writer
        .append(TABLE, create_rows(0..10), None)
        .await
        .unwrap();
    let old_files = list_files().await;
    writer
        .upsert(TABLE, create_rows(5..20), None)
        .await
        .unwrap();
    let new_files = &list_files().await - &old_files;
    assert_eq!(*tier.attached_files.lock().unwrap(), new_files);
}
