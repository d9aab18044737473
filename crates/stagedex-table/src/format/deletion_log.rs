//! The deletions that a manifest's fragment chunks lack.
//!
//! A write of scattered keys changes a fragment in nearly every chunk. It appends to this log instead
//! of writing those chunks. No entry refers to a file, so cleanup need not read the log.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Fragment, FragmentId, RowChecksum};

use super::metadata::{MetadataObject, NewObjects};
use super::value_ranges::{RangeCheck, check_deletions};
use crate::{FragmentChange, FragmentList, ObjectId};

/// More entries or offsets than this move from the manifest's record to an object.
const MAX_INLINE_ENTRY_COUNT: usize = 64;
const MAX_INLINE_OFFSET_COUNT: usize = 512;

/// A fragment's id, the offsets that its `inline_offsets` gain, and then the `row_count` and the
/// `hash_sum` of all its deleted rows. Field names would triple its stored size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeletionEntry(FragmentId, Vec<u32>, u64, u64);

/// Format 1 has no such object.
impl MetadataObject for Vec<DeletionEntry> {
    type Format1 = Self;
}

impl DeletionEntry {
    /// Returns `None` unless `change` only adds inline offsets.
    pub fn from_change(change: &FragmentChange<'_>) -> Option<Self> {
        let (old, new) = (change.old?, change.new?);
        let deletions = new.deletions.as_ref()?;
        let old_offsets = old
            .deletions
            .as_ref()
            .map_or(&[][..], |it| &it.inline_offsets);
        let offsets = deletions.inline_offsets.iter().copied();
        let offsets = offsets.filter(|offset| old_offsets.binary_search(offset).is_err());
        let entry = Self(
            change.id,
            offsets.collect(),
            deletions.rows.row_count,
            deletions.rows.hash_sum,
        );
        (entry.update_fragment(old)? == **new).then_some(entry)
    }

    pub(super) fn check_ranges(&self, fragments: &FragmentList) -> RangeCheck {
        let Self(id, offsets, row_count, _) = self;
        let fragment = fragments.find(*id);
        fragment.map_or(Ok(()), |it| check_deletions(it, *row_count, offsets))
    }

    /// Has no effect if `fragments` lacks the fragment, or already has this entry's deletions.
    pub fn apply_to(&self, fragments: &mut FragmentList) {
        if let Some(updated) = fragments
            .find(self.0)
            .and_then(|it| self.update_fragment(it))
        {
            fragments.insert(Arc::new(updated));
        }
    }

    /// A fragment's deleted rows only grow, except by a restore, which starts a new log. So their
    /// count shows whether a chunk was written after this entry.
    fn update_fragment(&self, fragment: &Fragment) -> Option<Fragment> {
        let &Self(_, ref added_offsets, row_count, hash_sum) = self;
        if fragment
            .deletions
            .as_ref()
            .map_or(0, |it| it.rows.row_count)
            >= row_count
        {
            return None;
        }
        let mut updated = fragment.clone();
        let deletions = updated.deletions.get_or_insert_default();
        let mut offsets = [&deletions.inline_offsets, &added_offsets[..]].concat();
        offsets.sort_unstable();
        deletions.inline_offsets = offsets.into();
        deletions.rows = RowChecksum {
            row_count,
            hash_sum,
        };
        Some(updated)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeletionLog {
    /// The position of the first of `objects` among all that the log has had.
    first_position: u64,
    /// Of type `Vec<DeletionEntry>`, oldest first.
    pub objects: Vec<ObjectId>,
    /// The entries that follow the last object.
    pub inline_entries: Vec<DeletionEntry>,
}

impl DeletionLog {
    /// Returns the position of the object that will hold `inline_entries`.
    pub fn get_end_position(&self) -> u64 {
        self.first_position
            .saturating_add(self.objects.len() as u64)
    }

    /// Returns the positions that a chunk may have.
    pub fn get_positions(&self) -> RangeInclusive<u64> {
        self.first_position..=self.get_end_position()
    }

    pub fn needs_object(&self) -> bool {
        let offset_count: usize = self.inline_entries.iter().map(|it| it.1.len()).sum();
        self.inline_entries.len() > MAX_INLINE_ENTRY_COUNT || offset_count > MAX_INLINE_OFFSET_COUNT
    }

    /// Removes the objects before `first_position`, and adds a new one to `objects` if it needs one.
    pub fn finish_commit(&mut self, first_position: u64, objects: &mut NewObjects) {
        self.objects
            .drain(..(first_position - self.first_position) as usize);
        self.first_position = first_position;
        if self.needs_object() {
            self.objects
                .push(objects.add(&std::mem::take(&mut self.inline_entries)));
        }
    }
}
