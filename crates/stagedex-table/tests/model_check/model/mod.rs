//! The actions of the leaders, the reader and the clock, and their transitions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_table::*;
use stateright::{Model, Property};

use crate::changes::{INDEX_RESTORE_WRITER, INITIAL_VERSION, create_change, create_compaction};
use crate::state::{State, TABLE};

mod properties;

/// The `pin_ttl` of the two leaders.
const PIN_TTLS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(2)];
const MAX_PIN_COUNT: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Open(usize),
    /// An upsert or a restore of indexes commits what it evaluated at its base, or at the latest
    /// version if `true`.
    Commit(usize, bool),
    Abort(usize),
    Expire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Prepare(usize, Command),
    Land(usize),
    Observe(usize),
    ReadLatest,
    Pin(VersionId),
    AdvanceTime,
}

pub struct TableModel {
    /// All but the last two have run before the initial state.
    pub writers: Vec<Operation>,
    /// The operation whose writers among the last two share one idempotency key.
    pub keyed_operation: Operation,
    pub epochs: [u64; 2],
    /// Whether the first of the last two writers compacts. If the other is a build, it is of another index.
    pub has_compaction: bool,
    /// A situation that only these writers can reach.
    pub witness: (&'static str, fn(&Self, &State) -> bool),
}

impl TableModel {
    fn count_initial_writers(&self) -> usize {
        self.writers.len() - 2
    }

    fn get_index_name(&self, build_id: TransactionId) -> &'static str {
        if self.has_compaction && build_id.request_id > self.count_initial_writers() as u64 {
            "other"
        } else {
            "index"
        }
    }

    fn prepare_swap(&self, state: &mut State, leader: usize, command: Command) -> Option<()> {
        let archived = &ArchivedOutcomes::default();
        let mut head = state.head.create_successor();
        head.fence(self.epochs[leader], leader as u64, PIN_TTLS[leader])
            .ok()?;
        let find_transaction = |writer: usize| {
            let mut transactions = state.iterate_transactions();
            transactions.find(|transaction| transaction.id.request_id == writer as u64)
        };
        match command {
            Command::Open(writer) => {
                let operation = self.writers[writer];
                let key = (writer >= self.count_initial_writers()
                    && operation == self.keyed_operation)
                    .then_some("key");
                let request = OpenRequest::new(operation, key);
                head.open(archived, writer as u64, &request).ok()?;
            }
            Command::Abort(writer) => {
                let (id, cause) = (
                    find_transaction(writer)?.id,
                    Rejection::Aborted(String::new()),
                );
                head.abort(archived, id, &cause, &Bytes::new()).ok()?;
            }
            Command::Commit(writer, is_reevaluated) => {
                let transaction = find_transaction(writer)?;
                let find = |version: Option<VersionRecord>| state.find_manifest(version?.id);
                let evaluated = if is_reevaluated {
                    head.latest
                } else {
                    transaction.base
                };
                let (base, evaluated) = (find(transaction.base), find(evaluated));
                let change = if self.has_compaction && writer == self.count_initial_writers() {
                    create_compaction(transaction, base?, evaluated?)
                } else {
                    // A build covers fragment 0 even if its row is deleted, but not once it is compacted.
                    let indexed_id = if self.has_compaction {
                        base.and_then(|base| Some(base.fragments.iter().next()?.id))
                    } else {
                        Some(0)
                    };
                    create_change(
                        state,
                        transaction,
                        self.get_index_name(transaction.id),
                        indexed_id,
                        evaluated,
                    )
                };
                let request = CommitRequest {
                    fingerprint: Some(Fingerprint([0; 16])),
                    // The second leader gets the request of an import, or of a writer's last round.
                    requires_segments: leader == 0,
                    ..CommitRequest::new(transaction.id, change?)
                };
                let restored = head.resolve_restored_version(&request);
                let context = CommitContext {
                    archived,
                    latest: find(head.latest),
                    restore_source: restored.and_then(|version| state.find_manifest(version)),
                    manifest_id: ObjectId {
                        sequence: head.sequence,
                        nonce: writer as u64,
                    },
                    versions_without_writes: &[],
                    timestamp_ms: 0,
                    check_index: &|_, _| Ok(()),
                };
                let id = context.manifest_id;
                if let (_, Some(manifest)) = head.commit(&request, &context).ok()? {
                    state.manifests.insert(id, Arc::new(manifest));
                }
            }
            Command::Expire => {
                let (observation, delay) = state.leaders[leader].observation?;
                delay
                    .is_zero()
                    .then(|| head.expire(observation, u64::MAX))?;
            }
        }
        let is_changed = head != state.head.create_successor();
        is_changed.then(|| state.leaders[leader].swap = Some(Arc::new(head)))
    }
}

impl Model for TableModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            head: Arc::new(Head::new(TABLE)),
            manifests: BTreeMap::new(),
            swept_files: BTreeSet::new(),
            leaders: Default::default(),
            lease: None,
            pin_count: 0,
            is_history_rewritten: false,
        };
        for command in (0..self.count_initial_writers())
            .flat_map(|w| [Command::Open(w), Command::Commit(w, false)])
        {
            for action in [Action::Prepare(0, command), Action::Land(0)] {
                state = self.next_state(&state, action).unwrap();
            }
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for leader in 0..2 {
            if state.leaders[leader].swap.is_some() {
                actions.push(Action::Land(leader));
                continue;
            }
            let mut commands = vec![
                Command::Expire,
                Command::Abort(self.count_initial_writers()),
            ];
            for writer in self.count_initial_writers()..self.writers.len() {
                commands.extend([Command::Open(writer), Command::Commit(writer, false)]);
                let can_be_stale = matches!(
                    self.writers[writer],
                    Operation::Upsert | Operation::Update | Operation::Delete
                ) || (self.writers[writer] == Operation::Append
                    && self.count_initial_writers() > 2)
                    || writer == INDEX_RESTORE_WRITER;
                commands.extend(can_be_stale.then_some(Command::Commit(writer, true)));
            }
            if self.has_compaction {
                commands.push(Command::Commit(self.count_initial_writers(), true));
            }
            actions.extend(commands.into_iter().map(|c| Action::Prepare(leader, c)));
            actions.push(Action::Observe(leader));
        }
        actions.extend([Action::ReadLatest, Action::AdvanceTime]);
        if state.pin_count < MAX_PIN_COUNT {
            let version = state.head.recent_versions[INITIAL_VERSION as usize - 1];
            actions.push(Action::Pin(version.id));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Prepare(leader, command) => self.prepare_swap(&mut state, leader, command)?,
            Action::Land(leader) => state.replace_head(previous.leaders[leader].swap.clone()?),
            Action::Observe(leader) => {
                let head = &previous.head;
                let observation = (head.create_observation(), head.get_expiry_delay());
                (head.leader_id == leader as u64).then_some(())?;
                state.leaders[leader].observation = Some(observation);
            }
            Action::ReadLatest => state.grant_lease(previous.head.latest?.id),
            Action::Pin(version) => {
                // A pin that lands as it is sent gives the latest possible deadline.
                let mut head = previous.head.create_successor();
                head.pin(version).ok()?;
                state.replace_head(Arc::new(head));
                state.grant_lease(version);
                state.pin_count += 1;
            }
            Action::AdvanceTime => {
                let observations = state.leaders.iter_mut().flat_map(|l| &mut l.observation);
                let delays = observations.map(|(_, delay)| delay);
                let timers = delays.chain(state.lease.as_mut().map(|(_, time)| time));
                let timers: Vec<_> = timers.filter(|time| !time.is_zero()).collect();
                let elapsed = **timers.iter().min()?;
                timers.into_iter().for_each(|time| *time -= elapsed);
                state.lease.take_if(|(_, remaining)| remaining.is_zero());
                return Some(state);
            }
        }
        if state.head.sequence != previous.head.sequence || state.manifests != previous.manifests {
            state.sweep();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.list_properties()
    }
}
