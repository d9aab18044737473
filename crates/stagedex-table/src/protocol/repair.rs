//! The transitions of the head that only a repair makes.

use std::ops::Range;

use super::head::LONG_LEASE_FEATURE;
use crate::{Head, Manifest, VersionRecord};

impl Head {
    /// More commits than a table has between two checkpoints. A commit may leave no object but its
    /// manifest, which can be lost with the head, so a repair skips this many version numbers.
    pub const VERSION_MARGIN: u64 = 1_000_000;

    /// Returns how many of `number_count` consecutive version numbers are not the margins of repairs.
    pub(crate) fn subtract_margins(&self, number_count: u64) -> u64 {
        match self.repair_id {
            Some(_) => number_count % Self::VERSION_MARGIN,
            None => number_count,
        }
    }

    /// Makes `record` the latest version, and returns its manifest, which has the content of `source`.
    /// Returns `None` like [`Self::substitute_latest`].
    pub(crate) fn publish_copy(
        &mut self,
        record: VersionRecord,
        source: &Manifest,
    ) -> Option<Manifest> {
        self.latest = Some(record);
        self.recent_versions.push(record);
        self.next_serial = record.id.serial() + 1;
        let manifest = Manifest {
            row_version: record.id.number,
            write_version: record.id.number,
            restore_version: record.id.number,
            ..self.substitute_latest(source)?
        };
        Some(manifest.repair_column_ids())
    }

    /// Retains exactly `serials`, which ascend below `next_serial`.
    pub(crate) fn set_retained_serials(&mut self, serials: impl Iterator<Item = u64>) {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for serial in serials {
            match ranges.last_mut() {
                Some(last) if last.end == serial && serial != self.expiry_serial => last.end += 1,
                _ => ranges.push(serial..serial + 1),
            }
        }
        let newest =
            ranges.pop_if(|last| last.end == self.next_serial && last.start >= self.expiry_serial);
        self.expiry_serial = newest.map_or(self.next_serial, |range| range.start);
        self.held_serials.clear();
        if !ranges.is_empty() {
            self.required_features.insert(LONG_LEASE_FEATURE.into());
        }
        self.long_lease_serials = ranges;
    }
}
