//! What a leader holds for a table's history, which each of its successors must hold too.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use bytes::Bytes;
use futures::future::join_all;
use stagedex_core::{DeletionFile, Error, ErrorKind, RowAddress};
use stagedex_table::*;

use crate::cluster::*;

thread_local! {
    /// The allocated bytes and their peak. A simulation runs on one thread.
    static THREAD_BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn add_thread_bytes(change: isize) {
    let (current, peak) = THREAD_BYTES.get();
    THREAD_BYTES.set((current + change, peak.max(current + change)));
}

// SAFETY: every call is forwarded to `System`, and the counter never allocates.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_thread_bytes(layout.size() as isize);
        // SAFETY: the caller's guarantees are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_thread_bytes(-(layout.size() as isize));
        // SAFETY: `System` allocated `pointer` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the bytes that a new leader holds after its first cleanup pass, and at the peak.
async fn measure_takeover(cluster: &Cluster) -> (isize, isize) {
    let (start, _) = THREAD_BYTES.get();
    THREAD_BYTES.set((start, start));
    cluster.start_leader(Settings::default());
    cluster.run_cleanup().await;
    let (end, peak) = THREAD_BYTES.get();
    (end - start, peak - start)
}

async fn delete_one_row(cluster: &Cluster, fragment_id: u32, deleted_count: u32) {
    let transaction = cluster.open_transaction(Operation::Delete).await;
    let rows = (0..deleted_count).map(|offset| RowAddress::new(fragment_id, offset));
    let deletions = DeletionFile::new(cluster.write_file(transaction.id).await, rows.collect());
    let change = Change::Update(RowUpdate {
        evaluated_version: transaction.base.unwrap().id.number,
        new_rows: None,
        deletions: vec![(fragment_id, deletions)],
        derived_files: Vec::new(),
        row_count: 1,
    });
    let request = CommitRequest::new(transaction.id, change);
    cluster.commit_transaction(request).await.unwrap();
}

#[test]
fn retained_delete_costs_a_leader_under_3_kib() {
    const FRAGMENT_COUNT: u32 = 512;
    const DELETE_COUNT: u32 = 600;
    run_seed(1, async |cluster| {
        join_all((0..FRAGMENT_COUNT).map(|_| cluster.append_rows(100))).await;
        let mut measurements = Vec::new();
        for first in [0, DELETE_COUNT] {
            for index in first..first + DELETE_COUNT {
                delete_one_row(&cluster, index % FRAGMENT_COUNT, index / FRAGMENT_COUNT + 1).await;
            }
            measurements.push(measure_takeover(&cluster).await);
        }
        let held = (measurements[1].0 - measurements[0].0) / DELETE_COUNT as isize;
        let peak = (measurements[1].1 - measurements[0].1) / DELETE_COUNT as isize;
        println!("bytes for each delete: {held} held, {peak} at the peak");
        assert!(held.max(peak) < 3 << 10);
    });
}

#[test]
fn key_of_a_grouped_write_costs_a_leader_under_40_bytes() {
    run_seed(1, async |cluster| {
        cluster.commit_large_groups(200).await;
        // The simulated store frees the memory of what the first pass deletes.
        measure_takeover(&cluster).await;
        let key_bytes = measure_takeover(&cluster).await.0 / 200_000;
        println!("bytes for each key: {key_bytes}");
        assert!((20..40).contains(&key_bytes));
    });
}

/// The simulated store shares the allocator, so an object that cleanup misses counts too.
#[test]
fn memory_under_steady_writes_stops_growing_once_outcomes_expire() {
    const PASS_COUNT: u32 = 12;
    const GROUP_COUNT: u32 = 50;
    run_seed(1, async |cluster| {
        let (mut key_indexes, mut peaks) = (0.., Vec::new());
        for _hour in 0..24 {
            let mut peak_bytes = 0;
            for _ in 0..PASS_COUNT {
                for _ in 0..GROUP_COUNT {
                    let keys = key_indexes.by_ref().take(20).map(|it: u32| it.to_string());
                    let keys = Vec::from_iter(keys);
                    let keys = Vec::from_iter(keys.iter().map(String::as_str));
                    let request = cluster.prepare_group(&keys).await;
                    cluster.commit_group(request, None).await;
                    cluster.replace_rows().await;
                    let interval = HOUR / (PASS_COUNT * GROUP_COUNT);
                    cluster.simulation.sleep(interval).await;
                }
                cluster.run_cleanup().await;
                cluster.get_coordinator().take_events();
                peak_bytes = peak_bytes.max(THREAD_BYTES.get().0);
            }
            peaks.push(peak_bytes);
        }
        println!("the peak bytes of each hour: {peaks:?}");
        let [earlier, later] = [&peaks[3..9], &peaks[18..]].map(|it| it.iter().max().unwrap());
        let commit_count = 15 * 2 * PASS_COUNT * GROUP_COUNT;
        assert!(later - earlier < 16 * commit_count as isize, "{peaks:?}");
    });
}

#[test]
fn long_message_is_stored_shortened() {
    run_seed(1, async |cluster| {
        let message = format!("start{}end", "é".repeat(1 << 18));
        for rejection in [
            Rejection::Aborted(message.clone()),
            Rejection::Conflict(message.clone()),
            Rejection::Failed(Error::invalid_input(&message)),
        ] {
            let id = cluster.open_transaction(Operation::Build).await.id;
            let abort = cluster.client.abort(TABLE, id, rejection, Bytes::new());
            let stored = abort.await.unwrap().to_result().unwrap_err().message;
            assert!(stored.len() < 2100 && stored.contains("start") && stored.ends_with("end"));
            let head = cluster
                .simulation
                .object_store()
                .get_object(&cluster.layout.get_head_path());
            assert!(head.unwrap().len() < 2048);
        }
    });
}

#[test]
fn leader_takes_over_the_long_messages_of_an_earlier_release() {
    const MESSAGE_BYTES: isize = 1 << 20;
    const MESSAGE_COUNT: isize = 20;
    run_seed(1, async |cluster| {
        for _ in 0..MESSAGE_COUNT {
            cluster.open_transaction(Operation::Build).await;
        }
        let mut head = cluster.get_head().create_successor();
        for transaction in std::mem::take(&mut head.transactions).into_values() {
            head.recent_outcomes.push(Outcome {
                writes: WriteRecords::default(),
                transaction,
                result: Err(Rejection::Aborted("x".repeat(MESSAGE_BYTES as usize))),
                summary: Bytes::new(),
            });
        }
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        store.put_record(&path, &head).await.unwrap();
        let (held, peak) = measure_takeover(&cluster).await;
        assert!(held < MESSAGE_BYTES, "{held}");
        assert!(peak < MESSAGE_BYTES * (MESSAGE_COUNT + 3), "{peak}");
        cluster.append_rows(1).await;
    });
}

#[test]
fn requests_of_builds_are_bounded_and_the_oldest_outcomes_expire_early() {
    run_seed(1, async |cluster| {
        let leader = cluster.get_coordinator().leader;
        let request = OpenRequest {
            description: vec![0; 64 << 10].into(),
            ..OpenRequest::new(Operation::Build, None)
        };
        // Opens builds until one is refused, and then aborts them all.
        let run_builds = async || {
            let mut ids = Vec::new();
            while ids.len() < 200 {
                let command = TableCommand::Open {
                    request_id: cluster.simulation.environment().generate_random(),
                    request: request.clone(),
                };
                let table = TABLE.into();
                match leader.handle_request(TableRequest { table, command }).await {
                    Ok(TableResponse::Status(TransactionStatus::Open(open))) => {
                        ids.push(open.transaction.id);
                    }
                    result => {
                        assert_eq!(get_error_kind(result), ErrorKind::Overloaded);
                        break;
                    }
                }
            }
            let abort = |&id| {
                let rejection = Rejection::Aborted(String::new());
                cluster.client.abort(TABLE, id, rejection, Bytes::new())
            };
            join_all(ids.iter().map(abort)).await;
            cluster.append_rows(1).await;
            ids.len()
        };
        for _ in 0..8 {
            assert_eq!(run_builds().await, 128);
        }
        assert_eq!(run_builds().await, 0);
        cluster.run_cleanup_for(HOUR).await;
        assert_eq!(leader.list_builds(TABLE).await.unwrap().len(), 1024);
        cluster.run_cleanup_for(HOUR * 2).await;
        assert_eq!(leader.list_builds(TABLE).await.unwrap().len(), 512);
        assert_eq!(run_builds().await, 128);
    });
}
