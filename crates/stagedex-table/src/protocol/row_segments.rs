//! The rules for the segments that are committed together with their rows.
//!
//! ```text
//! writer encodes rows for build A | build B commits          | A's segment would join B's index
//! writer shares A's model file    | a merge drops that file  | the segment would refer to garbage
//! ```

use std::collections::BTreeSet;

use stagedex_core::{FileRef, Segment};

use crate::{
    Change, Index, Manifest, NewFragment, NewRows, RowSegments, TableLayout, TransactionId,
};

impl RowSegments {
    /// Returns the index of `manifest` that the segments may join. `is_new_file` tells whether a
    /// file belongs to their transaction.
    pub(super) fn find_index<'a>(
        &self,
        manifest: &'a Manifest,
        is_new_file: impl Fn(&FileRef) -> bool,
    ) -> Option<&'a Index> {
        let index = manifest
            .find_index(&self.index_name)
            .filter(|index| index.build_id == self.build_id)?;
        let files = self.segments.iter().flat_map(|segment| &segment.files);
        let shared_files: BTreeSet<_> = files.filter(|file| !is_new_file(file)).collect();
        let is_current = |file| index.iterate_files().any(|current| current == file);
        shared_files.into_iter().all(is_current).then_some(index)
    }

    /// Whether a commit of `transaction` after `manifest` keeps the segments.
    pub fn is_current(&self, manifest: &Manifest, table: &str, transaction: TransactionId) -> bool {
        let layout = TableLayout::new(table);
        self.find_index(manifest, |file| layout.is_file_of(&file.path, transaction))
            .is_some()
    }
}

/// Adds `shift` to the id of each fragment of `segment`, all of whose ordinals are new.
pub(super) fn shift_segment(mut segment: Segment, shift: u32) -> Segment {
    let ids = segment.fragment_ids.iter();
    segment.fragment_ids = ids.map(|id| id.saturating_add(shift)).collect();
    segment.fragment_id_map.shift = segment.fragment_id_map.shift.saturating_add(shift);
    segment
}

impl NewRows {
    /// Appends `fragments`. The `fragment_ids` of `segments` are positions in that list.
    pub fn extend_rows(&mut self, fragments: Vec<NewFragment>, segments: Vec<RowSegments>) {
        let shift = self.fragments.len() as u32;
        self.fragments.extend(fragments);
        for mut entry in segments {
            entry.segments = entry
                .segments
                .into_iter()
                .map(|segment| shift_segment(segment, shift))
                .collect();
            self.add_segments(entry);
        }
    }

    pub fn add_segments(&mut self, added: RowSegments) {
        let is_same_index = |entry: &&mut RowSegments| {
            entry.index_name == added.index_name && entry.build_id == added.build_id
        };
        match self.segments.iter_mut().find(is_same_index) {
            Some(entry) => entry.segments.extend(added.segments),
            None => self.segments.push(added),
        }
    }
}

impl Change {
    /// Whether a commit of `transaction` after `manifest` adds rows that one of its indexes would not
    /// cover, although `auto_index` is on or it replaces all rows.
    pub fn lacks_segments(
        &self,
        manifest: &Manifest,
        table: &str,
        transaction: TransactionId,
    ) -> bool {
        let rows = match self {
            Self::Append(rows) => Some(rows),
            Self::Update(update) => update.new_rows.as_ref(),
            Self::Replace(replacement) => {
                let mut indexes = manifest.indexes.iter();
                return indexes.any(|index| replacement.find_index(&index.spec).is_none());
            }
            _ => None,
        };
        let Some(rows) = rows.filter(|_| manifest.auto_index) else {
            return false;
        };
        manifest.indexes.iter().any(|index| {
            let entries = rows.segments.iter().filter(|entry| {
                entry.index_name == index.spec.name
                    && entry.is_current(manifest, table, transaction)
            });
            let segments = entries.flat_map(|entry| &entry.segments);
            segments
                .map(|segment| segment.fragment_ids.len())
                .sum::<u64>()
                < rows.fragments.len() as u64
        })
    }
}
