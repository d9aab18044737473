//! An operation on one key costs the same few reads at any size of table.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use futures::{StreamExt, stream};
use parquet::arrow::ArrowWriter;
use serde_json::json;
use stagedex_core::Result;
use stagedex_index::find_key_lookup;
use stagedex_rows::InputFormat;
use stagedex_storage::READ_BACK_LABEL;
use stagedex_table::ReadTarget::Strong;
use stagedex_writer::{RowBody, WriteResult, Writer};

use crate::cluster::{Cluster, TABLE, create_object_body};

/// Returns distinct keys in no order.
fn create_key(index: u64) -> String {
    format!("{:016x}", index.wrapping_mul(0x9E37_79B9_7F4A_7C15))
}

fn create_rows(indexes: Range<u64>) -> RowBody {
    let keys: ArrayRef = Arc::new(StringArray::from_iter_values(
        indexes.clone().map(create_key),
    ));
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(indexes.map(|_| 0)));
    let batch = RecordBatch::try_from_iter([("id", keys), ("value", values)]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    RowBody::from_bytes(
        "rows.parquet",
        InputFormat::Parquet,
        writer.into_inner().unwrap().into(),
    )
}

async fn create_cluster(part_count: u32, part_row_count: u64) -> Cluster {
    let cluster = Cluster::new().await;
    let writer = &cluster.create_writer();
    let id = writer.open_append(TABLE, None).await.unwrap();
    let write_part = |index| async move {
        let start = u64::from(index) * part_row_count;
        writer
            .write_part(TABLE, id, index, create_rows(start..start + part_row_count))
            .await
            .unwrap();
    };
    stream::iter(0..part_count)
        .for_each_concurrent(4, write_part)
        .await;
    writer.commit_append(TABLE, id, part_count).await.unwrap();
    cluster
}

/// Runs `write` on a node that has cached only the manifest. Each upload is read back at most once,
/// which is not part of finding the key.
async fn check_cost(cluster: &Cluster, write: impl AsyncFnOnce(Writer) -> Result<WriteResult>) {
    let count_read_backs = || cluster.store.get_counters_by_label()[READ_BACK_LABEL];
    let (start, first_read_backs) = (cluster.store.get_counters(), count_read_backs());
    let result = write(
        cluster
            .create_writer()
            .with_loader(cluster.leader.loader().clone()),
    )
    .await;
    let read_backs = count_read_backs() - first_read_backs;
    let cost = cluster.store.get_counters() - start - read_backs;
    assert!(
        read_backs.get_count <= cost.put_count && read_backs.read_bytes <= cost.written_bytes,
        "{read_backs:?} {cost:?}"
    );
    let total_get_count = cost.get_count + read_backs.get_count;
    println!(
        "{} of {total_get_count} reads, {} bytes",
        cost.get_count, cost.read_bytes
    );
    assert!(total_get_count <= 21, "{read_backs:?} {cost:?}");
    assert_eq!(result.unwrap().row_count, 1);
    assert!(
        cost.get_count <= 20 && cost.read_bytes + read_backs.read_bytes <= 2_000_000,
        "{read_backs:?} {cost:?}"
    );
}

async fn check_operations(cluster: &Cluster, index: u64) {
    let row_count = cluster.read_manifest(Strong).await.count_live_rows();
    let row = create_object_body(json!([{"id": create_key(index + 1)}]));
    let filter = format!("id = '{}'", create_key(index + 2));
    check_cost(cluster, async |w| {
        w.upsert(TABLE, create_rows(index..index + 1), None).await
    })
    .await;
    check_cost(cluster, async |w| w.update(TABLE, row, None).await).await;
    check_cost(cluster, async |w| w.delete(TABLE, &filter, None).await).await;
    assert_eq!(
        cluster.read_manifest(Strong).await.count_live_rows(),
        row_count - 1
    );
}

/// `STAGEDEX_TEST_PART_COUNT` sets the table's size, in parts of 25,000 rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_random_key_takes_few_reads_after_many_upserts() {
    let part_count =
        std::env::var("STAGEDEX_TEST_PART_COUNT").map_or(20, |text| text.parse().unwrap());
    let cluster = create_cluster(part_count, 25_000).await;
    for round in 0..30 {
        check_operations(&cluster, round * 16_000).await;
        let start = (round + 1) * 16_000 + round % 2 * 10;
        cluster
            .create_writer()
            .upsert(TABLE, create_rows(start..start + 2000), None)
            .await
            .unwrap();
    }
    assert_eq!(
        cluster.read_manifest(Strong).await.count_live_rows(),
        u64::from(part_count) * 25_000 - 30
    );
}

#[tokio::test]
async fn a_missing_lookup_is_replaced_by_a_scan() {
    let cluster = create_cluster(8, 100).await;
    let manifest = cluster.read_manifest(Strong).await;
    let lookups = manifest
        .fragments
        .iter()
        .filter_map(|fragment| find_key_lookup(fragment));
    let paths: Vec<_> = lookups.map(|file| &file.path).collect();
    assert!(!paths.is_empty());
    cluster.store.delete(&paths).await.unwrap();
    cluster
        .create_writer()
        .upsert(TABLE, create_rows(0..800), None)
        .await
        .unwrap();
    assert_eq!(cluster.read_manifest(Strong).await.count_live_rows(), 800);
}
