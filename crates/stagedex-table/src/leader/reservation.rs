//! Keeps a stream of appends from starving an upsert, a delete or a rebuild.
//!
//! Such a writer must evaluate the latest rows, and would be stale again at each attempt. So once
//! it is told that it is stale, other row changes wait until it closes or its time runs out. A rebuild
//! asks for the same while it indexes the last rows. Only liveness depends on this.
//!
//! The commits that wait get their turns in order of arrival, each after the table's waiting group.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Head, TransactionId};

/// The time that a dead writer costs the others. It grows for a writer that needed more.
const INITIAL_DURATION: Duration = Duration::from_secs(1);
/// The longest time for which other writers wait for one that was stale.
const MAX_DURATION: Duration = Duration::from_mins(2);

#[derive(Default)]
pub(super) struct Reservation {
    /// The writer and its deadline.
    holder: Option<(TransactionId, Duration)>,
    /// The start and the length of the last reservation of each open transaction that had one.
    grants: BTreeMap<TransactionId, (Duration, Duration)>,
    /// When the first copy of each commit that has no decision yet arrived.
    arrival_times: BTreeMap<TransactionId, Duration>,
}

impl Reservation {
    /// Returns the writer and the time that it has left.
    pub fn get_holder(&self, now: Duration) -> Option<(TransactionId, Duration)> {
        let (id, deadline) = self.holder.filter(|(_, deadline)| *deadline > now)?;
        Some((id, deadline - now))
    }

    pub fn record_arrival(&mut self, id: TransactionId, now: Duration) {
        self.arrival_times.entry(id).or_insert(now);
    }

    pub fn record_decision(&mut self, id: TransactionId) {
        self.arrival_times.remove(&id);
    }

    /// Commits are decided in ascending order of this key. The last holder is first even if its time has
    /// run out, since its commit is still valid unless another writer has had a turn.
    pub fn get_priority(&self, id: TransactionId, is_group: bool) -> (bool, bool, Duration) {
        let is_holder = self.holder.is_some_and(|(holder, _)| holder == id);
        let arrival_time = self.arrival_times.get(&id).copied();
        (!is_holder, !is_group, arrival_time.unwrap_or(Duration::MAX))
    }

    /// A repeated reservation outlasts the writer's last rebase, which a slow store can make long.
    pub fn grant(&mut self, id: TransactionId, now: Duration) {
        let arrival_time = self.arrival_times.get(&id).copied().unwrap_or(now);
        let duration = match self.grants.get(&id) {
            Some(&(start, duration)) => {
                MAX_DURATION.min((duration * 2).max(arrival_time.saturating_sub(start) * 3 / 2))
            }
            None => INITIAL_DURATION,
        };
        self.grants.insert(id, (now, duration));
        self.holder = Some((id, now + duration));
    }

    pub fn grant_until(&mut self, id: TransactionId, deadline: Duration) {
        self.holder = Some((id, deadline));
    }

    pub fn release_closed(&mut self, head: &Head) {
        self.grants.retain(|id, _| !head.is_closed(*id));
        self.arrival_times
            .retain(|id, _| head.transactions.contains_key(id));
        self.holder.take_if(|(id, _)| head.is_closed(*id));
    }
}
