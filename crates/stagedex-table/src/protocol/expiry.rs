//! Pins, the expiry of versions, and the garbage predicate.
//!
//! ```text
//! reader   read or pin sent |----- lease: pin_ttl / 2 -----|-- still readable: pin_ttl --|
//! cleanup                      read returned |----------- waits 1.5 x pin_ttl --------------| expire
//! ```

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};

use super::head::{DISCARDED_FILES_FEATURE, LONG_LEASE_FEATURE};
use crate::{Head, TableObject, TransactionId, VersionId};

/// What cleanup saw in one read of the head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Observation {
    pub sequence: u64,
    pub epoch: u64,
    /// Every version with a lower serial was superseded.
    pub current_serial: u64,
}

/// An [`Observation`] of the current `pin_ttl`, in the form in which it outlasts its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExpiryTimer {
    pub sequence: u64,
    pub current_serial: u64,
    /// A lower bound of the observation's age. Each leader adds the time since it read the timer.
    pub elapsed: Duration,
}

impl Head {
    pub(super) fn set_pin_ttl(&mut self, pin_ttl: Duration) {
        if pin_ttl != self.pin_ttl {
            // A pin from before the timer's observation can grant a lease under the new `pin_ttl`.
            (self.expiry_timer, self.short_expiry_timer) = (None, None);
        }
        let serial = self.short_lease_serial.filter(|_| pin_ttl >= self.pin_ttl);
        self.pin_ttl = pin_ttl;
        self.max_pin_ttl = self.max_pin_ttl.max(pin_ttl);
        self.short_lease_serial =
            (self.max_pin_ttl > pin_ttl).then(|| serial.unwrap_or(self.next_serial));
    }

    pub fn is_retained(&self, serial: u64) -> bool {
        (self.expiry_serial..self.next_serial).contains(&serial)
            || self.held_serials.contains(&serial)
            || self
                .long_lease_serials
                .iter()
                .any(|range| range.contains(&serial))
    }

    /// Returns the retained serials as disjoint ranges, in ascending order. None is empty.
    pub(crate) fn list_retained_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges = self.long_lease_serials.clone();
        ranges.push(self.expiry_serial..self.next_serial);
        let is_outside = |serial: &&u64| !ranges.iter().any(|range| range.contains(serial));
        let held = Vec::from_iter(self.held_serials.iter().filter(is_outside));
        ranges.extend(held.into_iter().map(|&serial| serial..serial + 1));
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
    }

    /// Returns the id of version `number` of the current table, or `Expired` if it is not retained.
    pub fn resolve_version(&self, number: u64) -> Result<VersionId> {
        let latest = self.get_latest()?.id;
        if !(1..=latest.number).contains(&number) {
            let message = format!(
                "table {:?} has no version {number}; the latest is {}",
                self.name, latest.number
            );
            return Err(Error::new(ErrorKind::Expired, message));
        }
        let version = VersionId { number, ..latest };
        self.check_retention(version).map(|()| version)
    }

    /// Returns how long a reader may use this head's latest version, counted from when its read
    /// began, or a version that it pinned, counted from when its swap was sent.
    pub fn get_lease_duration(&self) -> Duration {
        self.pin_ttl / 2
    }

    /// Like [`Self::get_lease_duration`], for every lease that an earlier head may have granted.
    pub(crate) fn get_max_lease_duration(&self) -> Duration {
        self.max_pin_ttl / 2
    }

    /// Returns an upper bound of the store's time at the last drop, if cleanup has recorded one.
    pub(crate) fn get_drop_time(&self) -> Option<Duration> {
        let (next_serial, time) = self.drop_time?;
        (next_serial == self.next_serial).then_some(time)
    }

    /// Returns how old an [`Observation`] must be, counted from when its read returned.
    pub fn get_expiry_delay(&self) -> Duration {
        self.max_pin_ttl.saturating_add(self.max_pin_ttl / 2)
    }

    /// Like [`Self::get_expiry_delay`], for [`Self::expire_short_leases`].
    pub(crate) fn get_short_expiry_delay(&self) -> Duration {
        self.pin_ttl.saturating_add(self.pin_ttl / 2)
    }

    /// Restarts the expiry delay of `version`, which may belong to a dropped table.
    pub fn pin(&mut self, version: VersionId) -> Result<()> {
        self.check_retention(version)?;
        self.check_features()?;
        self.pins.insert(version.serial(), self.sequence);
        Ok(())
    }

    pub fn create_observation(&self) -> Observation {
        Observation {
            sequence: self.sequence,
            epoch: self.epoch,
            current_serial: self
                .latest
                .map_or(self.next_serial, |latest| latest.id.serial()),
        }
    }

    /// Expires every version that was superseded at `observation`, has not been pinned since, is
    /// held by no transaction, and is below `retention_serial` or belongs to a dropped table.
    ///
    /// `observation` must be older than [`Head::get_expiry_delay`]. It is ignored unless
    /// it is of this epoch, and of no earlier head than the last repair's.
    pub fn expire(&mut self, observation: Observation, retention_serial: u64) {
        if !self.accepts_observation(observation) {
            return;
        }
        (self.max_pin_ttl, self.short_lease_serial) = (self.pin_ttl, None);
        self.held_builds
            .retain(|_, held| held.sequence > observation.sequence);
        self.expire_from(0, observation, retention_serial);
    }

    /// Like [`Self::expire`], for only the versions that were written after `pin_ttl` was lowered.
    /// `observation` must be older than [`Self::get_short_expiry_delay`].
    pub(crate) fn expire_short_leases(&mut self, observation: Observation, retention_serial: u64) {
        if let Some(first_serial) = self.short_lease_serial
            && self.accepts_observation(observation)
            && observation.current_serial > first_serial
        {
            self.expire_from(first_serial, observation, retention_serial);
        }
    }

    /// Stores the oldest of `observations` that will expire something. They are oldest first, each
    /// with its age. Storing no other keeps an idle table free of swaps.
    pub(crate) fn update_expiry_timer(
        &mut self,
        observations: &[(Observation, Duration)],
        retention_serial: u64,
    ) {
        let find_timer = |expire: fn(&mut Self, Observation, u64)| {
            let index = observations.partition_point(|&(observation, _)| {
                let mut next = self.clone();
                expire(&mut next, observation, retention_serial);
                (next.expiry_serial, &next.held_serials, next.max_pin_ttl)
                    == (self.expiry_serial, &self.held_serials, self.max_pin_ttl)
                    && next.long_lease_serials == self.long_lease_serials
                    && next.held_builds == self.held_builds
            });
            let &(observation, elapsed) = observations.get(index)?;
            Some(ExpiryTimer {
                sequence: observation.sequence,
                current_serial: observation.current_serial,
                elapsed,
            })
        };
        (self.expiry_timer, self.short_expiry_timer) = (
            find_timer(Self::expire),
            find_timer(Self::expire_short_leases),
        );
    }

    /// Another epoch may have had a shorter `pin_ttl`, and a repair may have lost pins.
    fn accepts_observation(&self, observation: Observation) -> bool {
        observation.epoch == self.epoch
            && self
                .repair_id
                .is_none_or(|id| observation.sequence >= id.sequence)
    }

    /// Keeps the versions and the pins below `first_serial`.
    fn expire_from(&mut self, first_serial: u64, observation: Observation, retention_serial: u64) {
        self.pins
            .retain(|&serial, sequence| serial < first_serial || *sequence > observation.sequence);

        let incarnation = self
            .latest
            .map_or(self.next_serial, |latest| latest.id.incarnation);
        let retention_serial = retention_serial.max(incarnation);
        let limit = retention_serial
            .max(self.expiry_serial)
            .min(observation.current_serial);
        self.end_purged_builds(limit);
        let held_bases = self.held_builds.values().map(|held| held.base_serial);
        let mut limit = held_bases.fold(limit, u64::min);
        let mut held_serials: Vec<u64> = self.pins.keys().copied().collect();
        held_serials.extend(self.held_serials.range(..first_serial));
        for transaction in self.transactions.values() {
            match transaction.get_held_serial() {
                Some(base) if transaction.operation.reads_later_versions() => {
                    limit = limit.min(base);
                }
                base => held_serials.extend(base),
            }
        }
        held_serials.retain(|&serial| serial < limit && self.is_retained(serial));
        // After the retention was raised, it can cover versions that remain below `expiry_serial`.
        let release_limit = limit.min(retention_serial);
        self.held_serials.retain(|&serial| serial >= release_limit);
        self.held_serials.extend(held_serials);
        let ranges = &mut self.long_lease_serials;
        if first_serial == 0 {
            ranges
                .iter_mut()
                .for_each(|range| range.start = range.start.max(release_limit));
        }
        let kept = self.expiry_serial..first_serial.min(limit);
        match ranges.last_mut() {
            Some(last) if last.end == kept.start => last.end = last.end.max(kept.end),
            _ => ranges.push(kept),
        }
        ranges.retain(|range| !range.is_empty());
        if ranges.is_empty() {
            self.required_features.remove(LONG_LEASE_FEATURE);
        } else {
            self.required_features.insert(LONG_LEASE_FEATURE.into());
        }
        self.expiry_serial = self.expiry_serial.max(limit);
        self.release_discarded_files();
    }

    /// Keeps the files of `id` while the version `serial` is retained.
    pub(crate) fn hold_discarded_files(&mut self, id: TransactionId, serial: u64) {
        self.discarded_transactions.insert(id, serial);
        self.required_features
            .insert(DISCARDED_FILES_FEATURE.into());
    }

    /// Ends each hold of [`Self::hold_discarded_files`] whose version has expired.
    fn release_discarded_files(&mut self) {
        let mut transactions = std::mem::take(&mut self.discarded_transactions);
        transactions.retain(|_, serial| self.is_retained(*serial));
        if transactions.is_empty() {
            self.required_features.remove(DISCARDED_FILES_FEATURE);
        }
        self.discarded_transactions = transactions;
    }

    /// Returns why `object` is garbage, or `None` if it is not. `is_referenced` says whether this
    /// head, its archive or one of its retained versions refers to it.
    ///
    /// Garbage stays garbage under every later head, so a sweeper may pause before it deletes.
    pub fn explain_garbage(&self, object: TableObject<'_>, is_referenced: bool) -> Option<String> {
        match object {
            _ if is_referenced => None,
            TableObject::Metadata(id) => (id.sequence <= self.sequence)
                .then(|| "neither the head nor a retained version refers to it".into()),
            TableObject::File(id, name)
                if self.held_builds.contains_key(&id) && !crate::is_intermediate_file(name) =>
            {
                None
            }
            TableObject::File(id, _) if self.discarded_transactions.contains_key(&id) => None,
            TableObject::File(id, _) => self.is_closed(id).then(|| {
                format!("transaction {id} is closed and no retained version refers to it")
            }),
            TableObject::Log(id) => self.is_closed(id).then(|| format!("build {id} has ended")),
        }
    }

    /// Fails with `Expired` unless `version` is retained.
    pub fn check_retention(&self, version: VersionId) -> Result<()> {
        if self.is_retained(version.serial()) {
            return Ok(());
        }
        let message = format!(
            "version {} of table {:?} has expired",
            version.number, self.name
        );
        Err(Error::new(ErrorKind::Expired, message))
    }
}
