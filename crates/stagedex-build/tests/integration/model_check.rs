//! An exhaustive check of the real log transitions: no sequence of entries commits garbage.
//!
//! The table's model treats the files of an open build as one object that is never swept. This
//! model justifies that. Any leader may log any entry at any time, including stale and repeated
//! ones, and a sweeper marks after every entry. Its marks are permanent, as a delete may be late.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use stagedex_build::{
    AcceptedAttempt, AttemptId, JobInput, JobPlan, LogEntry, LoggedBuild, TaskId,
};
use stagedex_core::{
    IndexKind, IndexSpec, MemoryFiles, Schema, Stage, TaskGraph, TaskOutput, TaskSpec,
};
use stateright::{Checker, Model, Property};

/// The first round has a producer and its consumer. Each catch-up round has one task, and is planned
/// from the output of the producer.
const TASKS: [TaskId; 4] = [
    TaskId { job: 0, task: 0 },
    TaskId { job: 0, task: 1 },
    TaskId { job: 1, task: 0 },
    TaskId { job: 2, task: 0 },
];
const JOB_COUNT: usize = 3;

/// An index into the result of `iterate_attempts`.
type AttemptIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Entry {
    Plan,
    Accept(AttemptIndex),
    Invalidate(AttemptIndex),
    Seal,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct State {
    /// The entries that had an effect.
    log: Vec<Entry>,
    swept: BTreeSet<AttemptIndex>,
    /// What the commits publish, each of which may be applied at any time after its seal.
    published: Option<BTreeSet<AttemptIndex>>,
}

impl State {
    fn count_seals(&self) -> usize {
        self.log
            .iter()
            .filter(|entry| **entry == Entry::Seal)
            .count()
    }
}

/// Logs are one state if they give the same build.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let build = format!("{:?}", replay_log(&self.log));
        (self.count_seals(), build, &self.swept, &self.published).hash(hasher);
    }
}

/// Yields an attempt by each of two leaders, for two generations of each task.
fn iterate_attempts() -> impl Iterator<Item = AttemptId> {
    TASKS.into_iter().flat_map(|task| {
        [(0, 1), (0, 2), (1, 1), (1, 2)].map(|(generation, epoch)| AttemptId {
            task,
            generation,
            epoch,
            lease: 0,
        })
    })
}

fn get_attempt(index: AttemptIndex) -> AttemptId {
    iterate_attempts().nth(index).unwrap()
}

fn create_plan(task_count: u32) -> LogEntry {
    let create_task = |index| TaskSpec {
        stage: 0,
        dependencies: std::iter::once(0..index).collect(),
        rows: 0..0,
        memory_bytes: 0,
        parameters: Bytes::new(),
        range_index: 0,
    };
    let (name, column) = (String::new(), String::new());
    let spec = Arc::new(IndexSpec {
        name,
        kind: IndexKind::Scalar { column },
    });
    let graph = TaskGraph {
        parameters: Bytes::new(),
        stages: vec![Stage {
            name: String::new(),
            priority: 0,
        }],
        tasks: (0..task_count).map(create_task).collect(),
        segment_count: 1,
        model_task: None,
    };
    let producer = JobInput {
        job: 0,
        tasks: 0..1,
    };
    LogEntry::Plan(vec![JobPlan {
        inputs: Vec::from_iter((task_count == 1).then_some(producer)),
        ..JobPlan::new(spec, Arc::new(Schema::new("")), Vec::new(), graph)
    }])
}

/// A task lists its own file and the producer's latest file of the generation that it read.
fn list_output(log: &[Entry], attempt: AttemptIndex) -> Vec<AttemptIndex> {
    let id = get_attempt(attempt);
    let mut producers = log.iter().filter_map(|entry| match *entry {
        Entry::Accept(index) if get_attempt(index).task == TASKS[0] => Some(index),
        _ => None,
    });
    let producer = producers.next_back().filter(|_| id.task != TASKS[0]);
    producer.into_iter().chain([attempt]).collect()
}

fn replay_log(log: &[Entry]) -> LoggedBuild {
    let entries = log
        .iter()
        .enumerate()
        .map(|(position, entry)| match *entry {
            Entry::Plan => create_plan(if position == 0 { 2 } else { 1 }),
            Entry::Accept(index) => {
                let files = list_output(&log[..position], index).into_iter();
                let files =
                    files.map(|index| MemoryFiles::default().insert(&index.to_string(), &[]));
                LogEntry::Accept(AcceptedAttempt {
                    attempt: get_attempt(index),
                    output: Arc::new(TaskOutput {
                        files: files.collect(),
                        ..TaskOutput::default()
                    }),
                    start_us: 0,
                    end_us: 0,
                })
            }
            Entry::Invalidate(index) => LogEntry::Invalidate(get_attempt(index)),
            Entry::Seal => LogEntry::Seal,
        });
    LoggedBuild::from_entries(entries)
}

fn list_files(build: &LoggedBuild) -> BTreeSet<AttemptIndex> {
    let segments = build.list_segments().into_iter();
    let files = segments.flat_map(|segment| segment.files);
    files.map(|file| file.path.parse().unwrap()).collect()
}

struct LogModel;

impl Model for LogModel {
    type State = State;
    type Action = Entry;

    fn init_states(&self) -> Vec<State> {
        let log = vec![Entry::Plan];
        vec![State {
            log,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Entry>) {
        let plans = state.log.iter().filter(|entry| **entry == Entry::Plan);
        actions.extend((plans.count() < JOB_COUNT).then_some(Entry::Plan));
        actions.push(Entry::Seal);
        let attempts = 0..iterate_attempts().count();
        actions.extend(attempts.flat_map(|index| [Entry::Accept(index), Entry::Invalidate(index)]));
    }

    fn next_state(&self, previous: &State, entry: Entry) -> Option<State> {
        let mut state = previous.clone();
        state.log.push(entry);
        let build = replay_log(&state.log);
        if build == replay_log(&previous.log) {
            return None;
        }
        let garbage = iterate_attempts()
            .enumerate()
            .filter(|(_, id)| build.is_garbage(id));
        state.swept.extend(garbage.map(|(index, _)| index));
        if build.is_sealed() {
            state
                .published
                .get_or_insert_default()
                .extend(list_files(&build));
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no published file is swept", |_, state| {
                state
                    .published
                    .iter()
                    .all(|files| files.is_disjoint(&state.swept))
            }),
            Property::<Self>::always("no file of a complete job is swept", |_, state| {
                list_files(&replay_log(&state.log)).is_disjoint(&state.swept)
            }),
            Property::<Self>::always("a commit has one attempt of each task", |_, state| {
                let files = state.published.iter().flatten();
                let tasks: Vec<_> = files.map(|&index| get_attempt(index).task).collect();
                tasks.is_sorted_by(|left, right| left < right)
            }),
            Property::<Self>::sometimes("a round follows a seal", |_, state| {
                state.count_seals() > 1
            }),
            Property::<Self>::sometimes(
                "a discarded round is planned again and published",
                |_, state| {
                    let mut files = state.published.iter().flatten();
                    let is_invalidated =
                        (0..2).any(|index| state.log.contains(&Entry::Invalidate(index)));
                    is_invalidated && files.any(|&index| get_attempt(index).task == TASKS[3])
                },
            ),
        ]
    }
}

#[test]
fn no_log_commits_garbage() {
    let checker = LogModel.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}
