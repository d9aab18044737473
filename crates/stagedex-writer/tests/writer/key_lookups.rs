//! An operation on one key costs the same few reads at any size of table.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use futures::{StreamExt, stream};
use parquet::arrow::ArrowWriter;
use rand::prelude::*;
use serde_json::json;
use stagedex_core::Result;
use stagedex_index::find_key_lookup;
use stagedex_rows::InputFormat;
use stagedex_storage::READ_BACK_LABEL;
use stagedex_table::ReadTarget::Strong;
use stagedex_writer::{RowBody, WriteResult, Writer, plan_build_lookups};

use crate::cluster::{Cluster, TABLE, create_object_body};

/// Returns distinct keys in no order.
fn create_key(index: u64) -> String {
    format!("{:016x}", index.wrapping_mul(0x9E37_79B9_7F4A_7C15))
}

fn create_rows(indexes: Range<u64>) -> RowBody {
    let keys: ArrayRef = Arc::new(StringArray::from_iter_values(indexes.map(create_key)));
    encode_rows(keys, 0)
}

fn create_integer_rows(keys: impl IntoIterator<Item = i64>, value: i64) -> RowBody {
    encode_rows(Arc::new(Int64Array::from_iter_values(keys)), value)
}

fn encode_rows(keys: ArrayRef, value: i64) -> RowBody {
    let values: ArrayRef = Arc::new(Int64Array::from_value(value, keys.len()));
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

/// Appends one fragment for each of `parts`, in one commit.
async fn append_parts(cluster: &Cluster, parts: impl IntoIterator<Item = RowBody>) {
    let (writer, mut part_count) = (cluster.create_writer(), 0);
    let id = writer.open_append(TABLE, None).await.unwrap();
    for part in parts {
        let write = writer.write_part(TABLE, id, part_count, part);
        write.await.unwrap();
        part_count += 1;
    }
    writer.commit_append(TABLE, id, part_count).await.unwrap();
}

/// Returns the reads and the transferred bytes of an upsert, on a node that has cached only the manifest.
async fn measure_upsert(cluster: &Cluster, keys: &[i64]) -> (u64, u64) {
    let writer = cluster.create_writer();
    let writer = writer.with_loader(cluster.leader.loader().clone());
    let start = cluster.store.get_counters();
    let rows = create_integer_rows(keys.iter().copied(), 1);
    writer.upsert(TABLE, rows, None).await.unwrap();
    let cost = cluster.store.get_counters() - start;
    (cost.get_count, cost.read_bytes + cost.written_bytes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upserts_of_distant_keys_rewrite_no_key_of_ordered_fragments() {
    const FRAGMENT_ROW_COUNT: i64 = 50_000;
    for fragment_count in [8, 80] {
        let (cluster, row_count) = (Cluster::new().await, fragment_count * FRAGMENT_ROW_COUNT);
        let starts = (0..row_count).step_by(FRAGMENT_ROW_COUNT as usize);
        let parts = starts.map(|start| create_integer_rows(start..start + FRAGMENT_ROW_COUNT, 0));
        append_parts(&cluster, parts).await;
        for index in 0..30 {
            let cost = measure_upsert(&cluster, &[index, row_count - 1 - index]).await;
            // A merge reads the file of each earlier upsert in two requests.
            assert!(
                cost.0 <= 25 + 2 * index as u64 && cost.1 <= 1_500_000,
                "{row_count}: {cost:?}"
            );
        }
        let cost = measure_upsert(&cluster, &[row_count / 2]).await;
        assert!(cost.0 <= 20 && cost.1 <= 1_000_000, "{row_count}: {cost:?}");
        let manifest = cluster.read_manifest(Strong).await;
        assert_eq!(manifest.count_live_rows(), row_count as u64);
        let covered = manifest.fragments.iter();
        let mut covered = covered.filter(|it| find_key_lookup(it).is_some());
        assert!(covered.all(|it| it.row_count <= 2));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_is_searched_only_in_the_lookups_whose_fragments_may_hold_it() {
    const RANGE_ROW_COUNT: i64 = 240_000;
    const KEY_COUNT: i64 = 12;
    let mut costs = Vec::new();
    for range_count in [2, KEY_COUNT] {
        let (cluster, row_count) = (Cluster::new().await, range_count * RANGE_ROW_COUNT);
        for start in (0..row_count).step_by(RANGE_ROW_COUNT as usize) {
            let list_keys = |index| (start + index..start + RANGE_ROW_COUNT).step_by(6);
            let parts = (0..6).map(|index| create_integer_rows(list_keys(index), 0));
            append_parts(&cluster, parts).await;
        }
        let keys = Vec::from_iter((0..KEY_COUNT).map(|it| 100 + it * (row_count / KEY_COUNT + 1)));
        costs.push(measure_upsert(&cluster, &keys).await);
        let manifest = cluster.read_manifest(Strong).await;
        assert_eq!(manifest.count_live_rows(), row_count as u64);
    }
    // Each further lookup costs its last blocks, and the table of its checksums.
    let [(small_count, small_bytes), (large_count, large_bytes)] = costs[..] else {
        unreachable!()
    };
    assert!(
        large_count <= small_count + 3 * KEY_COUNT as u64,
        "{costs:?}"
    );
    assert!(large_bytes <= 2 * small_bytes, "{costs:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_of_a_sorted_fragment_costs_few_blocks_of_its_key_column() {
    let cluster = Cluster::new().await;
    let list_keys = |part: i64| (part * 400_000..(part + 1) * 400_000).filter(|it| it % 7 < 3);
    append_parts(
        &cluster,
        (0..3).map(|it| create_integer_rows(list_keys(it), 0)),
    )
    .await;
    let row_count = cluster.read_manifest(Strong).await.count_live_rows();
    for key in [0, 700_001, 1_199_996] {
        // Each key column has 1.37 MB.
        let (_, size_bytes) = measure_upsert(&cluster, &[key]).await;
        assert!(size_bytes <= 300_000, "{key}: {size_bytes}");
    }
    assert_eq!(
        cluster.read_manifest(Strong).await.count_live_rows(),
        row_count
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filter_that_lists_keys_reads_only_their_rows() {
    let cluster = create_cluster(20, 25_000).await;
    for (index, condition) in ["value >= 0", "(value < 0 OR value IS NOT NULL)"]
        .iter()
        .enumerate()
    {
        let filter = format!("id = '{}' AND {condition}", create_key(index as u64));
        check_cost(&cluster, async |w| w.delete(TABLE, &filter, None).await).await;
    }
    let filter = format!("id IN ('{}', 'absent') AND value > 0", create_key(5));
    let result = cluster.create_writer().delete(TABLE, &filter, None).await;
    assert_eq!(result.unwrap().row_count, 0);
}

/// Uneven gaps defeat the interpolation, and repeated keys and deleted rows cross its windows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletes_find_exactly_the_rows_of_their_keys_in_sorted_fragments() {
    for seed in 0..12 {
        let (cluster, mut random) = (Cluster::new().await, StdRng::seed_from_u64(seed));
        let (mut keys, mut key) = (Vec::new(), [-5000, i64::MIN][seed as usize % 2]);
        while keys.len() < 20_000 {
            let is_irregular = random.random_range(0..3000) < seed % 4;
            let (repeat_count, gap) = match is_irregular {
                true => (random.random_range(1..1500), random.random_range(1..1500)),
                false => (1, 1),
            };
            // The encoder counts keys as unsorted if one repeats across its batches.
            keys.extend(std::iter::repeat_n(
                key,
                repeat_count.min(1024 - keys.len() % 1024),
            ));
            key += gap;
        }
        keys.extend((seed == 11).then_some(i64::MAX));
        append_parts(&cluster, [create_integer_rows(keys.clone(), 0)]).await;
        assert!(cluster.read_manifest(Strong).await.fragments[0].has_sorted_keys);
        let writer = cluster.create_writer();
        for _ in 0..40 {
            let choose_key = |_| {
                keys.choose(&mut random)
                    .unwrap()
                    .saturating_add(seed as i64 / 8)
            };
            let chosen = Vec::from_iter((0..1 + seed % 3).map(choose_key));
            let list = Vec::from_iter(chosen.iter().map(i64::to_string)).join(", ");
            let result = writer.delete(TABLE, &format!("id IN ({list})"), None).await;
            let expected = keys.extract_if(.., |it| chosen.contains(it)).count();
            assert_eq!(result.unwrap().row_count, expected as u64, "seed {seed}");
        }
    }
}

/// An expected failure (H111): a key is searched in each lookup of 2 billion unordered rows.
#[tokio::test]
#[should_panic(expected = "lookups for each key")]
async fn known_issue_unordered_key_has_few_lookups_at_any_size() {
    let manifest = create_cluster(1, 100).await.read_manifest(Strong).await;
    let create_fragment = |id| {
        let mut fragment = manifest.fragments[0].clone();
        let copy = Arc::make_mut(&mut fragment);
        (copy.id, copy.row_count) = (id, 1_000_000);
        fragment
    };
    let fragments = Vec::from_iter((0..2000).map(create_fragment));
    let lookup_count = plan_build_lookups(&manifest.schema, &fragments).len();
    assert!(lookup_count <= 5, "{lookup_count} lookups for each key");
}

/// The table gets ordered, overlapping and repeated keys, and loses lookups.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_writes_find_exactly_the_rows_of_their_keys() {
    for seed in 0..8 {
        let (cluster, mut random) = (Cluster::new().await, StdRng::seed_from_u64(seed));
        let (writer, mut model) = (cluster.create_writer(), BTreeMap::<i64, Vec<i64>>::new());
        let mut lost_count = 0;
        for value in 0..80 {
            let (start, width) = (
                random.random_range(0..20) * 50,
                [50, 1000][random.random_range(0..2)],
            );
            let key_count = random.random_range(1..30);
            let mut generate_keys = || {
                Vec::from_iter(
                    (0..key_count).map(|_| (start + random.random_range(0..width)) % 1000),
                )
            };
            let parts = [(); 7].map(|()| generate_keys());
            let keys = &parts[0];
            match if value == 0 {
                0
            } else {
                random.random_range(0..10)
            } {
                0..2 => {
                    let bodies = parts
                        .iter()
                        .map(|it| create_integer_rows(it.clone(), value));
                    append_parts(&cluster, bodies).await;
                    for key in parts.concat() {
                        model.entry(key).or_default().push(value);
                    }
                }
                2..7 => {
                    let rows = create_integer_rows(keys.clone(), value);
                    writer.upsert(TABLE, rows, None).await.unwrap();
                    model.extend(keys.iter().map(|&key| (key, vec![value])));
                }
                7..9 => {
                    let list = Vec::from_iter(keys.iter().map(i64::to_string)).join(", ");
                    let result = writer.delete(TABLE, &format!("id IN ({list})"), None).await;
                    let expected = keys.iter().filter_map(|key| model.remove(key)).flatten();
                    assert_eq!(result.unwrap().row_count, expected.count() as u64);
                }
                _ => {
                    let manifest = cluster.read_manifest(Strong).await;
                    let lookups = manifest
                        .fragments
                        .iter()
                        .filter_map(|it| find_key_lookup(it));
                    if let Some(lookup) = lookups.choose(&mut random) {
                        cluster.store.delete(&[&lookup.path]).await.unwrap();
                        lost_count += 1;
                    }
                }
            }
            let rows = cluster.read_rows(Strong).await;
            let mut actual: Vec<(i64, i64)> = serde_json::from_value(rows).unwrap();
            actual.sort_unstable();
            let expected = model
                .iter()
                .flat_map(|(&key, it)| it.iter().map(move |&it| (key, it)));
            assert_eq!(
                actual,
                Vec::from_iter(expected),
                "seed {seed}, write {value}"
            );
        }
        assert!(lost_count > 0, "seed {seed}");
    }
}
