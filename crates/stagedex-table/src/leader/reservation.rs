//! Keeps a stream of appends from starving an upsert, a delete or a rebuild.
//!
//! Such a writer must evaluate the latest rows, and would be stale again at each attempt. So once
//! it is told that it is stale, other row changes wait until it closes or its time runs out. A rebuild
//! asks for the same while it indexes the last rows. Only liveness depends on this.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Head, TransactionId};

/// The time that a dead writer costs the others. It grows for a writer that needed more.
const INITIAL_DURATION: Duration = Duration::from_secs(1);
/// The longest time for which other writers wait for one that was stale. They retry for twice as long.
const MAX_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Reservation {
    /// The writer and its deadline.
    holder: Option<(TransactionId, Duration)>,
    /// The start and the length of the last reservation of each open transaction that had one.
    grants: BTreeMap<TransactionId, (Duration, Duration)>,
}

impl Reservation {
    /// Returns the writer and the time that it has left.
    pub fn get_holder(&self, now: Duration) -> Option<(TransactionId, Duration)> {
        let (id, deadline) = self.holder.filter(|(_, deadline)| *deadline > now)?;
        Some((id, deadline - now))
    }

    /// A repeated reservation outlasts the writer's last rebase, which a slow store can make long.
    pub fn grant(&mut self, id: TransactionId, now: Duration) {
        let duration = match self.grants.get(&id) {
            Some(&(start, duration)) => MAX_DURATION.min((duration * 2).max((now - start) * 3 / 2)),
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
        self.holder.take_if(|(id, _)| head.is_closed(*id));
    }
}
