//! The scheduler as a state machine: placement, acceptance and generations.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use stagedex_build::scheduler::{BuildKey, Effect, NewBuild, Scheduler, SelectEndpoint, WorkerId};
use stagedex_build::{
    AttemptCounters, AttemptId, AttemptProgress, BuildScope, JobPlan, LeaderMessage, Lease,
    LogEntry, LoggedBuild, WorkerCapacity, WorkerDescription, WorkerMessage,
};
use stagedex_core::{
    Error, ErrorKind, Fragment, IndexKind, IndexSpec, MemoryFiles, Result, Schema, Stage,
    TaskGraph, TaskOutput, TaskSpec,
};

const MEMORY_BYTES: u64 = 1000;
const FRAGMENT_COUNT: u32 = 10;
const FRAGMENT_ROW_COUNT: u32 = 20;

/// The task's stage has the number of its priority.
fn create_task(priority: u16, dependencies: Range<u32>, memory_bytes: u64) -> TaskSpec {
    TaskSpec {
        stage: priority,
        dependencies: vec![dependencies],
        rows: 0..0,
        memory_bytes,
        parameters: Bytes::new(),
        range_index: 0,
    }
}

fn create_plan(tasks: Vec<TaskSpec>) -> LogEntry {
    let create_stage = |priority: u8| Stage {
        name: priority.to_string(),
        priority,
    };
    let spec = IndexSpec {
        name: "index".into(),
        kind: IndexKind::Scalar {
            column: "id".into(),
        },
    };
    let graph = TaskGraph {
        parameters: Bytes::new(),
        stages: (0..4).map(create_stage).collect(),
        tasks,
        segment_count: 1,
        model_task: None,
    };
    let schema = Arc::new(Schema::new("id"));
    let create_fragment = |id| Fragment {
        id,
        file: MemoryFiles::default().insert(&format!("{id}"), &[]),
        row_count: FRAGMENT_ROW_COUNT,
        column_bytes: Vec::new(),
        deletions: None,
        key_range: None,
        has_sorted_keys: false,
        derived_files: Vec::new(),
    };
    LogEntry::Plan(vec![JobPlan::new(
        Arc::new(spec),
        schema,
        (0..FRAGMENT_COUNT)
            .map(create_fragment)
            .map(Arc::new)
            .collect(),
        graph,
    )])
}

fn create_build(transaction: &str, index_name: &str) -> NewBuild {
    NewBuild {
        scope: Arc::new(BuildScope {
            table: "table".into(),
            transaction: transaction.parse().unwrap(),
        }),
        logged: LoggedBuild::default(),
        counters: AttemptCounters::default(),
        is_auto_index: false,
        replaced_index_names: vec![index_name.into()],
        age: Duration::ZERO,
    }
}

fn describe_worker(id: String, memory_bytes: u64) -> WorkerDescription {
    WorkerDescription {
        is_fallback: false,
        id,
        host: String::new(),
        pid: 0,
        release: String::new(),
        capacity: WorkerCapacity {
            thread_count: 1,
            memory_bytes,
        },
    }
}

struct Harness {
    scheduler: Scheduler,
    key: BuildKey,
    now: Duration,
    /// The leases that their workers have not finished, cancelled ones included.
    leases: Vec<(WorkerId, Lease)>,
    log: Vec<LogEntry>,
    process_count: u32,
}

impl Harness {
    /// Connects one-thread workers with the given memory, and then plans `tasks`.
    fn new(worker_memory_bytes: &[u64], tasks: Vec<TaskSpec>) -> Self {
        Self::with_endpoints(worker_memory_bytes, tasks, None)
    }

    fn with_endpoints(
        worker_memory_bytes: &[u64],
        tasks: Vec<TaskSpec>,
        select_endpoint: Option<SelectEndpoint>,
    ) -> Self {
        let mut scheduler = Scheduler::new(1, Duration::from_secs(10), Duration::ZERO)
            .with_endpoints(select_endpoint);
        let build = create_build("1-1", "index");
        let mut harness = Self {
            key: scheduler.add_build(Duration::ZERO, build),
            scheduler,
            now: Duration::ZERO,
            leases: Vec::new(),
            log: Vec::new(),
            process_count: 0,
        };
        for &memory_bytes in worker_memory_bytes {
            harness.connect_worker(memory_bytes);
        }
        harness
            .scheduler
            .propose_entry(harness.key, create_plan(tasks));
        harness.flush_log();
        harness
    }

    fn connect_worker(&mut self, memory_bytes: u64) {
        self.process_count += 1;
        self.connect_process(self.process_count.to_string(), memory_bytes);
    }

    fn connect_process(&mut self, id: String, memory_bytes: u64) {
        let description = describe_worker(id, memory_bytes);
        self.scheduler.connect_worker(self.now, description);
        self.collect_leases();
    }

    fn collect_leases(&mut self) {
        for effect in self.scheduler.take_effects() {
            if let Effect::Send(worker, LeaderMessage::Assign(lease)) = effect {
                self.leases.push((worker, *lease));
            }
        }
    }

    fn flush_log(&mut self) {
        if let Some((entries, _)) = self.scheduler.take_log_entries(self.key) {
            self.log.extend_from_slice(&entries);
            self.scheduler
                .apply_log_entries(self.now, self.key, entries);
        }
        self.collect_leases();
    }

    fn send_heartbeats(&mut self, worker_count: u64) {
        for worker in 0..worker_count {
            let progress = Vec::new();
            self.scheduler
                .handle_message(self.now, worker, WorkerMessage::Heartbeat { progress });
        }
    }

    fn advance_time(&mut self, tick_count: u32) {
        for _ in 0..tick_count {
            self.now += self.scheduler.get_tick_interval();
            self.scheduler.handle_tick(self.now);
        }
        self.collect_leases();
    }

    /// Finishes the lease at `position`. Its output names the attempt and holds its inputs' names.
    fn finish_lease(&mut self, position: usize, result: Result<()>) {
        let (worker, lease) = self.leases.remove(position);
        let inputs = lease.assignment.inputs.iter().flatten();
        let input_names: Vec<&str> = inputs.map(|input| &*input.files[0].path).collect();
        let path = lease.attempt.to_string();
        let result = result.map(|()| TaskOutput {
            files: vec![MemoryFiles::default().insert(&path, &[])],
            metadata: input_names.join(" ").into(),
            ..TaskOutput::default()
        });
        let lease = lease.attempt.lease;
        let times = Default::default();
        let message = WorkerMessage::Finish {
            lease,
            result,
            times,
        };
        self.scheduler.handle_message(self.now, worker, message);
        self.collect_leases();
    }

    /// Returns the worker and task of each unfinished lease.
    fn list_placements(&self) -> Vec<(WorkerId, u32)> {
        let leases = self.leases.iter();
        leases
            .map(|(worker, lease)| (*worker, lease.attempt.task.task))
            .collect()
    }

    fn get_logged(&self) -> &LoggedBuild {
        self.scheduler.get_logged_build(self.key).unwrap()
    }
}

#[test]
fn dependent_starts_only_after_acceptance_is_logged() {
    let mut harness = Harness::new(
        &[MEMORY_BYTES],
        vec![create_task(1, 0..0, 1), create_task(0, 0..1, 1)],
    );
    harness.finish_lease(0, Ok(()));
    harness.advance_time(100);
    assert_eq!(harness.list_placements(), []);
    harness.flush_log();
    assert_eq!(harness.list_placements(), [(0, 1)]);
}

#[test]
fn threads_are_shared_only_under_a_backlog() {
    let count_leases = |task_count| {
        Harness::new(
            &[MEMORY_BYTES; 4],
            vec![create_task(0, 0..0, 1); task_count],
        )
        .leases
        .len()
    };
    assert_eq!([3, 8, 10, 18, 100].map(count_leases), [3, 4, 6, 10, 16]);
}

#[test]
fn more_than_two_tasks_share_a_thread_only_while_half_of_the_memory_is_free() {
    let count_leases = |memory_bytes| {
        let tasks = vec![create_task(0, 0..0, memory_bytes); 100];
        Harness::new(&[MEMORY_BYTES], tasks).leases.len()
    };
    assert_eq!([100, 200, 300, 500].map(count_leases), [4, 3, 2, 2]);
}

#[test]
fn only_one_task_queues_behind_a_higher_priority() {
    let mut tasks = vec![create_task(1, 0..0, 1)];
    tasks.extend(vec![create_task(0, 0..0, 1); 100]);
    let mut harness = Harness::new(&[MEMORY_BYTES], tasks);
    assert_eq!(harness.leases.len(), 2);
    harness.finish_lease(0, Ok(()));
    assert_eq!(harness.leases.len(), 4);
}

#[test]
fn readers_are_spread_over_fragments_and_a_slow_one_keeps_only_its_share() {
    let create_reader = |row| TaskSpec {
        rows: row..row + 1,
        ..create_task(0, 0..0, 1)
    };
    let tasks = (0..u64::from(FRAGMENT_COUNT * FRAGMENT_ROW_COUNT)).map(create_reader);
    let mut harness = Harness::new(&[MEMORY_BYTES; 4], tasks.collect());
    let list_fragment_ids = |harness: &Harness| {
        let leases = harness.leases.iter();
        Vec::from_iter(leases.map(|(_, lease)| lease.assignment.slices[0].fragment.id))
    };
    assert_eq!(
        list_fragment_ids(&harness),
        [[0; 4], [1; 4], [2; 4], [3; 4]].concat()
    );
    for _ in 0..3 * FRAGMENT_ROW_COUNT {
        harness.finish_lease(4, Ok(()));
        assert!(!list_fragment_ids(&harness)[4..].contains(&0));
    }
    while !harness.leases.is_empty() {
        harness.finish_lease(0, Ok(()));
    }
    harness.flush_log();
    assert!(harness.get_logged().is_complete());
}

#[test]
fn readers_are_spread_over_endpoints_and_finish_the_fragments_of_each_in_order() {
    let create_reader = |row| TaskSpec {
        rows: row..row + 1,
        ..create_task(0, 0..0, 1)
    };
    let tasks = (0..u64::from(FRAGMENT_COUNT * FRAGMENT_ROW_COUNT)).map(create_reader);
    let select_endpoint = Box::new(|path: &str| path.parse::<usize>().unwrap() / 5);
    let harness =
        Harness::with_endpoints(&[MEMORY_BYTES; 4], tasks.collect(), Some(select_endpoint));
    let leases = harness.leases.iter();
    let fragment_ids = leases.map(|(_, lease)| lease.assignment.slices[0].fragment.id);
    assert_eq!(
        Vec::from_iter(fragment_ids),
        [[0; 4], [5; 4], [0; 4], [5; 4]].concat()
    );
}

#[test]
fn conflicting_build_gets_a_tenth_of_the_threads_while_the_earlier_build_stalls() {
    for (index_name, expected_counts) in [("index", [0, 10]), ("other", [100, 100])] {
        let mut harness = Harness::new(&[MEMORY_BYTES; 100], vec![create_task(0, 0..0, 1)]);
        let earlier_key = harness.key;
        let build = create_build("2-1", index_name);
        harness.key = harness.scheduler.add_build(harness.now, build);
        let plan = create_plan(vec![create_task(3, 0..0, 1); 100]);
        harness.scheduler.propose_entry(harness.key, plan);
        harness.flush_log();
        assert_eq!(harness.leases.len() - 1, expected_counts[0]);
        while harness.now < Duration::from_secs(2) {
            harness.now += Duration::from_millis(100);
            harness.send_heartbeats(100);
        }
        harness.collect_leases();
        assert_eq!(harness.leases.len() - 1, expected_counts[1]);

        harness.scheduler.remove_build(harness.now, earlier_key);
        harness.collect_leases();
        assert_eq!(harness.leases.len() - 1, 100);
    }
}

/// Lets two seconds pass, in which the workers respond and no attempt progresses.
fn send_heartbeats_without_progress(harness: &mut Harness, is_transferring: bool) {
    for _ in 0..40 {
        for (worker, lease) in &harness.leases {
            let progress = AttemptProgress {
                counter: 0,
                is_transferring,
            };
            let progress = vec![(lease.attempt.lease, progress)];
            let heartbeat = WorkerMessage::Heartbeat { progress };
            harness
                .scheduler
                .handle_message(harness.now, *worker, heartbeat);
        }
        harness.advance_time(1);
    }
}

#[test]
fn attempts_that_wait_for_the_store_get_fewer_backups() {
    for (is_transferring, expected_count) in [(false, 50), (true, 10)] {
        let mut harness = Harness::new(&[MEMORY_BYTES; 500], vec![create_task(0, 0..0, 1); 100]);
        send_heartbeats_without_progress(&mut harness, is_transferring);
        assert_eq!(harness.leases.len() - 100, expected_count);
    }
}

#[test]
fn backups_of_transfers_become_rare_while_they_lose_and_return_once_one_wins() {
    let mut harness = Harness::new(&[MEMORY_BYTES; 500], vec![create_task(0, 0..0, 1); 100]);
    send_heartbeats_without_progress(&mut harness, true);
    // The ten originals that have a backup finish first, and then their cancelled backups.
    for position in [[0; 10], [90; 10]].concat() {
        harness.finish_lease(position, Ok(()));
    }
    send_heartbeats_without_progress(&mut harness, true);
    assert_eq!(harness.leases.len(), 90 + 1);
    for position in [90, 0] {
        harness.finish_lease(position, Ok(()));
    }
    send_heartbeats_without_progress(&mut harness, true);
    assert_eq!(harness.leases.len(), 89 + 10);
}

#[test]
fn higher_priority_does_not_wait_for_a_full_fleet() {
    let mut tasks = vec![
        create_task(3, 0..0, 1),
        create_task(2, 0..1, 1),
        create_task(2, 0..1, 1),
    ];
    tasks.extend(vec![create_task(0, 0..0, 1); 100]);
    let mut harness = Harness::new(&[MEMORY_BYTES; 2], tasks);
    assert_eq!(harness.list_placements()[0], (0, 0));
    harness.finish_lease(0, Ok(()));
    assert_eq!(harness.leases.len(), 8);
    harness.flush_log();
    assert_eq!(harness.list_placements()[8..], [(0, 1), (1, 2)]);
}

/// Adds a build of `task_count` independent tasks, and makes it the one whose log the harness flushes.
fn add_tasks(harness: &mut Harness, is_auto_index: bool, task_count: usize, memory_bytes: u64) {
    let (transaction, name) = [("2-1", "build"), ("3-1", "merge")][usize::from(is_auto_index)];
    let tasks = vec![create_task(0, 0..0, memory_bytes); task_count];
    let build = NewBuild {
        is_auto_index,
        logged: LoggedBuild::from_entries([create_plan(tasks)]),
        ..create_build(transaction, name)
    };
    harness.key = harness.scheduler.add_build(harness.now, build);
    harness.collect_leases();
}

fn is_merge(lease: &Lease) -> bool {
    lease.scope.transaction.number == 3
}

/// Returns a harness whose only build is complete.
fn create_idle_harness(worker_count: usize) -> Harness {
    let workers = vec![MEMORY_BYTES; worker_count];
    let mut harness = Harness::new(&workers, vec![create_task(0, 0..0, 1)]);
    harness.finish_lease(0, Ok(()));
    harness.flush_log();
    harness
}

#[test]
fn merges_and_a_build_both_progress_whichever_starts_first() {
    for worker_count in [1, 2, 8] {
        for memory_bytes in [1, 400, MEMORY_BYTES] {
            for do_merges_start in [false, true] {
                let mut harness = create_idle_harness(worker_count);
                add_tasks(&mut harness, do_merges_start, 2000, memory_bytes);
                add_tasks(&mut harness, !do_merges_start, 2000, memory_bytes);
                let mut merge_count = 0;
                for _ in 0..400 {
                    merge_count += u32::from(is_merge(&harness.leases[0].1));
                    harness.finish_lease(0, Ok(()));
                }
                let case = (worker_count, memory_bytes, do_merges_start);
                assert!((40..=240).contains(&merge_count), "{case:?}: {merge_count}");
            }
        }
    }
}

#[test]
fn only_task_of_a_build_starts_although_merges_never_end() {
    for worker_count in [1, 2, 8] {
        for memory_bytes in [1, MEMORY_BYTES] {
            let mut harness = create_idle_harness(worker_count);
            add_tasks(&mut harness, true, 2000, 1);
            assert!(harness.leases.len() >= 2 * worker_count);
            add_tasks(&mut harness, false, 1, memory_bytes);
            for _ in 0..8 * worker_count {
                let position = harness.leases.iter().position(|(_, it)| is_merge(it));
                position.inspect(|&position| harness.finish_lease(position, Ok(())));
            }
            let has_started = harness.leases.iter().any(|(_, it)| !is_merge(it));
            assert!(has_started, "{worker_count}, {memory_bytes}");
        }
    }
}

#[test]
fn merges_take_at_most_half_of_the_threads_of_a_running_build() {
    let mut harness = create_idle_harness(8);
    add_tasks(&mut harness, false, 8, 1);
    add_tasks(&mut harness, true, 2000, 1);
    let merges = harness.leases.iter().filter(|(_, lease)| is_merge(lease));
    assert_eq!(merges.count(), 4);
}

#[test]
fn large_task_finds_the_only_large_worker() {
    let mut memory_bytes = vec![100; 50];
    memory_bytes.push(MEMORY_BYTES);
    let harness = Harness::new(&memory_bytes, vec![create_task(0, 0..0, 600); 200]);
    assert_eq!(harness.list_placements(), [(50, 0)]);
}

#[test]
fn task_that_fits_no_worker_runs_alone() {
    let mut tasks = vec![create_task(1, 0..0, MEMORY_BYTES * 2)];
    tasks.extend(vec![create_task(0, 0..0, 1); 10]);
    assert_eq!(
        Harness::new(&[MEMORY_BYTES], tasks).list_placements(),
        [(0, 0)]
    );
}

#[test]
fn failed_task_returns_to_the_only_large_worker() {
    let mut harness = Harness::new(&[100, MEMORY_BYTES], vec![create_task(0, 0..0, 600)]);
    harness.finish_lease(0, Err(Error::internal("failure")));
    harness.advance_time(2);
    assert_eq!(harness.list_placements(), [(1, 0)]);
}

/// Advances by 12 s, in which all workers send heartbeats and no attempt progresses.
fn stall_attempts(harness: &mut Harness, worker_count: u64) {
    for _ in 0..240 {
        harness.send_heartbeats(worker_count);
        harness.advance_time(1);
    }
}

#[test]
fn smaller_workers_take_over_from_the_only_large_worker_if_it_stalls_or_keeps_failing() {
    let create_harness = || Harness::new(&[100, MEMORY_BYTES], vec![create_task(0, 0..0, 600); 2]);
    let mut harness = create_harness();
    stall_attempts(&mut harness, 2);
    assert_eq!(harness.list_placements(), [(1, 0), (0, 1)]);
    harness.finish_lease(1, Ok(()));
    harness.advance_time(1);
    assert_eq!(harness.list_placements(), [(1, 0), (0, 0)]);

    let mut harness = create_harness();
    for _ in 0..3 {
        assert_eq!(harness.leases[0].0, 1);
        harness.finish_lease(0, Err(Error::unavailable("the store does not answer")));
        harness.advance_time(2);
    }
    assert_eq!(harness.leases[0].0, 0);
}

#[test]
fn task_that_needs_the_stalled_worker_neither_fails_nor_returns_to_smaller_ones() {
    let mut harness = Harness::new(&[100, 100, MEMORY_BYTES], vec![create_task(0, 0..0, 600)]);
    stall_attempts(&mut harness, 3);
    while harness.leases.len() > 1 {
        harness.finish_lease(1, Err(Error::new(ErrorKind::TooLarge, "--memory-limit")));
    }
    stall_attempts(&mut harness, 3);
    assert_eq!(harness.list_placements(), [(2, 0)]);
    assert_eq!(harness.scheduler.get_failure(harness.key), None);
}

#[test]
fn task_that_waits_for_a_large_worker_leaves_smaller_workers_to_other_tasks() {
    let mut tasks = vec![create_task(1, 0..0, 600); 2];
    tasks.push(create_task(0, 0..0, 10));
    let mut harness = Harness::new(&[100, 100, MEMORY_BYTES], tasks);
    assert_eq!(harness.list_placements(), [(2, 0), (0, 2)]);
    let mut other = create_build("2-2", "other");
    other.logged = LoggedBuild::from_entries([create_plan(vec![create_task(1, 0..0, 10)])]);
    harness.scheduler.add_build(harness.now, other);
    harness.collect_leases();
    assert_eq!(harness.list_placements()[2..], [(1, 0)]);
}

#[test]
fn task_that_is_too_large_waits_for_a_larger_worker_before_it_fails_the_build() {
    let error = Error::new(ErrorKind::TooLarge, "--memory-limit");
    for has_larger_worker in [true, false] {
        let mut harness = Harness::new(&[100], vec![create_task(0, 0..0, 600)]);
        for failure_count in 1..=3 {
            harness.finish_lease(0, Err(error.clone()));
            if has_larger_worker && failure_count == 3 {
                harness.connect_worker(MEMORY_BYTES);
            }
            // An idle worker's heartbeat, within each lease timeout of 200 ticks.
            for _ in 0..4 {
                assert_eq!(harness.list_placements(), []);
                harness.send_heartbeats(1 + u64::from(has_larger_worker));
                harness.advance_time(50);
            }
        }
        assert_eq!(harness.list_placements(), [(has_larger_worker.into(), 0)]);
        if !has_larger_worker {
            harness.finish_lease(0, Err(error.clone()));
            let failure = harness.scheduler.get_failure(harness.key).unwrap();
            assert!(failure.message.contains("--memory-limit"), "{failure}");
        }
    }
}

#[test]
fn completion_after_lease_timeout_is_rejected() {
    let mut harness = Harness::new(&[MEMORY_BYTES], vec![create_task(0, 0..0, 1)]);
    harness.advance_time(201);
    harness.finish_lease(0, Ok(()));
    assert_eq!(harness.scheduler.take_log_entries(harness.key), None);
    let counters = harness
        .scheduler
        .get_progress(harness.key)
        .unwrap()
        .counters;
    assert_eq!((counters.granted_count, counters.rejected_count), (2, 1));
}

/// Closes the connection of each worker that has a lease, and returns their number.
fn disconnect_busy_workers(harness: &mut Harness) -> usize {
    let leases = std::mem::take(&mut harness.leases);
    for (worker, _) in &leases {
        harness.scheduler.disconnect_worker(harness.now, *worker);
    }
    harness.collect_leases();
    leases.len()
}

#[test]
fn leases_on_connections_that_closed_at_once_fail_no_build() {
    let mut harness = Harness::new(&[1; 40], vec![create_task(0, 0..0, 1)]);
    for _ in 0..32 {
        disconnect_busy_workers(&mut harness);
    }
    harness.advance_time(6);
    assert_eq!(harness.scheduler.get_failure(harness.key), None);
    assert_eq!(harness.leases.len(), 1);
}

/// Advances the time by `tick_count` ticks of 50 ms, in which all workers respond and all attempts progress.
fn advance_with_heartbeats(harness: &mut Harness, tick_count: u32) {
    for _ in 0..tick_count {
        harness.send_heartbeats(harness.process_count.into());
        for (worker, lease) in &harness.leases {
            let progress = stagedex_build::AttemptProgress {
                counter: harness.now.as_millis() as u64,
                is_transferring: false,
            };
            let progress = vec![(lease.attempt.lease, progress)];
            harness.scheduler.handle_message(
                harness.now,
                *worker,
                WorkerMessage::Heartbeat { progress },
            );
        }
        harness.advance_time(1);
    }
}

#[test]
fn disconnects_fail_a_build_only_if_32_are_a_second_apart() {
    for (disconnect_count, tick_count, is_failure_expected) in
        [(31, 20, false), (32, 20, true), (100, 6, false)]
    {
        let mut harness = Harness::new(&[1; 120], vec![create_task(0, 0..0, 1)]);
        for _ in 0..disconnect_count {
            assert_eq!(disconnect_busy_workers(&mut harness), 1);
            advance_with_heartbeats(&mut harness, tick_count);
        }
        let failure = harness.scheduler.get_failure(harness.key);
        assert_eq!(failure.is_some(), is_failure_expected, "{disconnect_count}");
    }
}

#[test]
fn task_fails_its_build_after_six_workers_only_if_their_last_report_is_a_crash() {
    use stagedex_build::ProcessHealth::{Aborting, Healthy, OverMemoryLimit};
    let cases = [
        (&[Aborting][..], true),
        (&[OverMemoryLimit], true),
        (&[OverMemoryLimit, Healthy], false),
        (&[], false),
    ];
    for (reports, is_failure_expected) in cases {
        let mut harness = Harness::new(&[1; 40], vec![create_task(0, 0..0, 1)]);
        for _ in 0..6 {
            assert_eq!(harness.scheduler.get_failure(harness.key), None);
            let worker = harness.leases[0].0;
            for &health in reports {
                let message = WorkerMessage::Health(health);
                harness
                    .scheduler
                    .handle_message(harness.now, worker, message);
            }
            assert_eq!(disconnect_busy_workers(&mut harness), 1);
            harness.advance_time(6);
        }
        let failure = harness.scheduler.get_failure(harness.key);
        assert_eq!(failure.is_some(), is_failure_expected, "{reports:?}");
    }
}

#[test]
fn isolated_task_of_auto_index_does_not_run_in_the_leader() {
    let mut harness = Harness::new(&[1; 4], Vec::new());
    let build = NewBuild {
        is_auto_index: true,
        ..create_build("1-2", "other")
    };
    harness.key = harness.scheduler.add_build(harness.now, build);
    let plan = create_plan(vec![create_task(0, 0..0, 1)]);
    harness.scheduler.propose_entry(harness.key, plan);
    harness.flush_log();
    let fallback = WorkerDescription {
        is_fallback: true,
        ..describe_worker("leader".into(), 1)
    };
    let fallback_id = harness.scheduler.connect_worker(harness.now, fallback);
    for _ in 0..40 {
        for (worker, _) in &harness.leases {
            assert_ne!(*worker, fallback_id);
            let message = WorkerMessage::Health(stagedex_build::ProcessHealth::Aborting);
            (harness.scheduler).handle_message(harness.now, *worker, message);
        }
        disconnect_busy_workers(&mut harness);
        harness.advance_time(1);
    }
    harness.connect_worker(1);
    assert_eq!(harness.list_placements(), [(fallback_id + 1, 0)]);
}

#[test]
fn worker_that_only_reconnects_fails_a_build_after_32_lost_leases() {
    let mut harness = Harness::new(&[], vec![create_task(0, 0..0, 1)]);
    let mut disconnect_count = 0;
    harness.connect_process("process".into(), 1);
    for _ in 0..40 {
        if disconnect_busy_workers(&mut harness) > 0 {
            disconnect_count += 1;
            harness.connect_process("process".into(), 1);
        }
        harness.process_count = disconnect_count + 1;
        advance_with_heartbeats(&mut harness, 20);
    }
    assert!(harness.scheduler.get_failure(harness.key).is_some());
    assert_eq!(disconnect_count, 32);
}

#[test]
fn plan_parameters_follow_the_smallest_worker() {
    let summarize = |memory_bytes: &[u64]| {
        let fleet = Harness::new(memory_bytes, vec![create_task(0, 0..0, 1)])
            .scheduler
            .summarize_fleet();
        (fleet.parallelism, fleet.task_memory_bytes >> 20)
    };
    assert_eq!(summarize(&[]), (16, 128));
    assert_eq!(summarize(&[1 << 30, 1 << 40]), (2, 512));
    assert_eq!(summarize(&[100 << 20]), (1, 100));
}

#[derive(Clone, Debug)]
enum Event {
    Succeed(usize),
    ReportDamage(usize),
    Disconnect(usize),
    Wait(u32),
    FlushLog,
}

fn generate_event() -> impl Strategy<Value = Event> {
    prop_oneof![
        8 => any::<usize>().prop_map(Event::Succeed),
        1 => any::<usize>().prop_map(Event::ReportDamage),
        1 => any::<usize>().prop_map(Event::Disconnect),
        2 => prop_oneof![1..30_u32, Just(250)].prop_map(Event::Wait),
        4 => Just(Event::FlushLog),
    ]
}

fn generate_tasks() -> impl Strategy<Value = Vec<TaskSpec>> {
    let create_tasks = |shapes: Vec<(u16, u32, u32, u64)>| {
        let mut tasks = Vec::new();
        for (index, (priority, first, second, memory_bytes)) in (0..).zip(shapes) {
            let (first, second) = (first % (index + 1), second % (index + 1));
            tasks.push(create_task(
                priority,
                first.min(second)..first.max(second),
                memory_bytes,
            ));
        }
        tasks.push(create_task(0, 0..tasks.len() as u32, 1));
        tasks
    };
    prop::collection::vec((0..4_u16, 0..4_u32, 0..20_u32, 1..MEMORY_BYTES), 1..20)
        .prop_map(create_tasks)
}

fn apply_event(harness: &mut Harness, event: Event) {
    let lease_count = harness.leases.len();
    match event {
        Event::FlushLog => harness.flush_log(),
        Event::Wait(tick_count) => harness.advance_time(tick_count),
        _ if lease_count == 0 => harness.connect_worker(MEMORY_BYTES),
        Event::Succeed(position) => harness.finish_lease(position % lease_count, Ok(())),
        Event::ReportDamage(position) => {
            let inputs = &harness.leases[position % lease_count].1.assignment.inputs[0];
            let damage = inputs
                .first()
                .map(|input| Error::damaged_file(&input.files[0].path, "lost"));
            harness.finish_lease(position % lease_count, damage.map_or(Ok(()), Err));
        }
        Event::Disconnect(position) => {
            let worker = harness.leases[position % lease_count].0;
            harness.leases.retain(|(other, _)| *other != worker);
            harness.scheduler.disconnect_worker(harness.now, worker);
            harness.connect_worker(MEMORY_BYTES);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_history_completes_without_mixing_attempts(
        tasks in generate_tasks(),
        events in prop::collection::vec(generate_event(), 0..80),
    ) {
        let task_count = tasks.len();
        let mut harness = Harness::new(&[MEMORY_BYTES; 3], tasks);
        let mut attempts: BTreeMap<String, AttemptId> = BTreeMap::new();
        let mut garbage = BTreeSet::new();
        let healing = [Event::Succeed(0), Event::FlushLog, Event::Wait(1)].into_iter().cycle();
        for event in events.into_iter().chain(healing.take(3000)) {
            let mut used_bytes: BTreeMap<WorkerId, u64> = BTreeMap::new();
            for (worker, lease) in &harness.leases {
                attempts.insert(lease.attempt.to_string(), lease.attempt);
                *used_bytes.entry(*worker).or_default() += lease.assignment.task.memory_bytes;
            }
            prop_assert!(used_bytes.values().all(|&bytes| bytes <= MEMORY_BYTES));
            apply_event(&mut harness, event);
            for (name, attempt) in &attempts {
                if harness.get_logged().is_garbage(attempt) {
                    garbage.insert(name.clone());
                } else {
                    prop_assert!(!garbage.contains(name), "{name} stopped being garbage");
                }
            }
            if harness.get_logged().is_complete() {
                break;
            }
        }
        prop_assert!(harness.get_logged().is_complete());
        let replayed = LoggedBuild::from_entries(harness.log.clone());
        prop_assert_eq!(replayed.list_segments(), harness.get_logged().list_segments());
        let mut retained_count = 0;
        for entry in &harness.log {
            if let LogEntry::Accept(accepted) = entry && !replayed.is_garbage(&accepted.attempt) {
                retained_count += 1;
                let input_names = std::str::from_utf8(&accepted.output.metadata).unwrap();
                let mut names = input_names.split(' ');
                prop_assert!(names.all(|name| !garbage.contains(name)));
            }
        }
        prop_assert_eq!(retained_count, task_count);
    }
}
