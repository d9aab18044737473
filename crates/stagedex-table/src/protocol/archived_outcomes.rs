//! The leader's index of the outcomes that have moved from the head to chunks.

use std::collections::{BTreeMap, BTreeSet};

use super::grouped_writes::get_key_prefix;
use crate::{Fingerprint, Outcome};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ArchivedOutcomes {
    by_request_id: BTreeMap<u64, Outcome>,
    request_ids_by_key: BTreeMap<Fingerprint, u64>,
    /// The key hash and the number of each transaction that has left its key free.
    attempts: BTreeSet<(Fingerprint, u64)>,
    /// For each grouped write, the start of its key hash, and the high half of its group's `request_id`.
    grouped_keys: BTreeSet<(u32, u32)>,
    /// The sum of [`Outcome::count_build_bytes`].
    pub(super) build_bytes: usize,
}

impl ArchivedOutcomes {
    pub fn insert(&mut self, outcome: Outcome) {
        let id = outcome.transaction.id;
        match (outcome.get_bound_key(), outcome.transaction.key_hash) {
            (Some(key), _) => _ = self.request_ids_by_key.insert(key, id.request_id),
            (None, key) => self.attempts.extend(key.map(|key| (key, id.number))),
        }
        self.grouped_keys.extend(iterate_grouped_keys(&outcome));
        self.build_bytes += outcome.count_build_bytes();
        if let Some(replaced) = self.by_request_id.insert(id.request_id, outcome) {
            self.build_bytes -= replaced.count_build_bytes();
        }
    }

    pub fn remove(&mut self, outcome: &Outcome) {
        let id = outcome.transaction.id;
        match (outcome.get_bound_key(), outcome.transaction.key_hash) {
            (Some(key), _) => _ = self.request_ids_by_key.remove(&key),
            (None, Some(key)) => _ = self.attempts.remove(&(key, id.number)),
            (None, None) => {}
        }
        if let Some(removed) = self.by_request_id.remove(&id.request_id) {
            self.build_bytes -= removed.count_build_bytes();
        }
        for entry in iterate_grouped_keys(outcome) {
            self.grouped_keys.remove(&entry);
        }
        // Another group may share an entry.
        let others = self.iterate_groups(get_high_half(id.request_id));
        let entries = Vec::from_iter(others.flat_map(iterate_grouped_keys));
        self.grouped_keys.extend(entries);
    }

    pub fn find_by_request_id(&self, request_id: u64) -> Option<&Outcome> {
        self.by_request_id.get(&request_id)
    }

    pub fn find_by_key(&self, key: Fingerprint) -> Option<Outcome> {
        let prefix = get_key_prefix(&key.0);
        let entries = self.grouped_keys.range((prefix, 0)..=(prefix, u32::MAX));
        let groups = entries.flat_map(|&(_, high_half)| self.iterate_groups(high_half));
        let request_id = self.request_ids_by_key.get(&key);
        groups
            .chain(request_id.and_then(|&id| self.find_by_request_id(id)))
            .find_map(|outcome| outcome.resolve_key(key))
    }

    /// Returns the highest number of a transaction that had `key_hash`, and has left it free.
    pub(super) fn find_last_attempt(&self, key_hash: Fingerprint) -> Option<u64> {
        let mut attempts = self.attempts.range((key_hash, 0)..=(key_hash, u64::MAX));
        attempts.next_back().map(|&(_, number)| number)
    }

    pub(super) fn count_grouped_keys(&self) -> usize {
        self.grouped_keys.len()
    }

    /// Iterates over the groups whose `request_id` has `high_half`.
    fn iterate_groups(&self, high_half: u32) -> impl Iterator<Item = &Outcome> {
        let first_id = u64::from(high_half) << 32;
        let ids = first_id..=first_id | u64::from(u32::MAX);
        let outcomes = self.by_request_id.range(ids).map(|(_, outcome)| outcome);
        outcomes.filter(|outcome| !outcome.writes.is_empty())
    }
}

fn get_high_half(request_id: u64) -> u32 {
    (request_id >> 32) as u32
}

/// Iterates over the entries of [`ArchivedOutcomes::grouped_keys`].
fn iterate_grouped_keys(outcome: &Outcome) -> impl Iterator<Item = (u32, u32)> {
    let high_half = get_high_half(outcome.transaction.id.request_id);
    let prefixes = outcome.writes.iterate_key_prefixes();
    prefixes.map(move |prefix| (prefix, high_half))
}
