//! The files that a [`Change`] refers to.
//!
//! Every pattern here names all fields, so a new field or variant does not compile until it is handled.

use std::collections::BTreeSet;

use stagedex_core::{DeletionFile, DerivedFile, FileRef, FragmentId, Segment};

use crate::{
    CarriedDeletions, Change, Compaction, IndexRestore, IndexUpdate, NewFragment, NewIndex,
    NewRows, Replacement, Resolution, RowSegments, RowUpdate,
};

impl Change {
    /// Returns every file that the change names. A restore also publishes those of its version.
    pub fn list_files(&self) -> BTreeSet<&FileRef> {
        let mut files = FileCollector::default();
        files.add_change(self);
        files.0
    }
}

#[derive(Default)]
struct FileCollector<'a>(BTreeSet<&'a FileRef>);

impl<'a> FileCollector<'a> {
    fn add_change(&mut self, change: &'a Change) {
        match change {
            Change::Append(rows) => self.add_rows(rows),
            Change::Update(RowUpdate {
                new_rows,
                deletions,
                derived_files,
                evaluated_version: _,
                row_count: _,
            }) => {
                new_rows.iter().for_each(|rows| self.add_rows(rows));
                self.add_deletions(deletions);
                self.add_derived_files(derived_files);
            }
            Change::Build(indexes) => self.add_indexes(indexes),
            Change::AutoIndex(updates)
            | Change::RestoreIndexes(IndexRestore {
                updates,
                version: _,
                evaluated_version: _,
            }) => updates.iter().for_each(|it| self.add_index_update(it)),
            Change::Compact(compaction, change) => {
                self.add_compaction(compaction);
                self.add_change(change);
            }
            Change::Replace(replacement) => self.add_replacement(replacement),
            Change::Create { .. }
            | Change::Restore { .. }
            | Change::Drop
            | Change::AddColumn { .. }
            | Change::DropIndex { .. }
            | Change::RepairColumnIds
            | Change::DropDefaultIndex { .. } => {}
        }
    }

    fn add_replacement(&mut self, replacement: &'a Replacement) {
        let Replacement {
            rows,
            indexes,
            resolution,
            since_version: _,
        } = replacement;
        self.add_rows(rows);
        self.add_indexes(indexes);
        if let Some(resolution) = resolution {
            let Resolution {
                deletions,
                indexes,
                evaluated_version: _,
                kept_ids: _,
                first_new_id: _,
            } = &**resolution;
            self.add_deletions(deletions);
            self.add_indexes(indexes);
        }
    }

    fn add_compaction(&mut self, compaction: &'a Compaction) {
        let Compaction {
            rows,
            deletions,
            sources: _,
        } = compaction;
        self.add_rows(rows);
        for CarriedDeletions {
            file,
            fragment_index: _,
            content: _,
        } in deletions
        {
            self.0.insert(file);
        }
    }

    fn add_rows(&mut self, rows: &'a NewRows) {
        let NewRows {
            fragments,
            segments,
            schema: _,
        } = rows;
        for NewFragment {
            file,
            derived_files,
            row_count: _,
            column_bytes: _,
            key_range: _,
            has_sorted_keys: _,
        } in fragments
        {
            self.0.insert(file);
            self.0.extend(derived_files.iter().map(|it| &it.file));
        }
        for RowSegments {
            segments,
            index_name: _,
            build_id: _,
        } in segments
        {
            self.add_segments(segments);
        }
    }

    fn add_indexes(&mut self, indexes: &'a [NewIndex]) {
        for NewIndex {
            segments,
            derived_files,
            spec: _,
        } in indexes
        {
            self.add_segments(segments);
            self.add_derived_files(derived_files);
        }
    }

    fn add_index_update(&mut self, update: &'a IndexUpdate) {
        let IndexUpdate {
            new_segments,
            derived_files,
            name: _,
            build_id: _,
            replaced_segments: _,
        } = update;
        self.add_segments(new_segments);
        self.add_derived_files(derived_files);
    }

    fn add_segments(&mut self, segments: &'a [Segment]) {
        self.0.extend(segments.iter().flat_map(|it| &it.files));
    }

    fn add_deletions(&mut self, deletions: &'a [(FragmentId, DeletionFile)]) {
        self.0.extend(deletions.iter().flat_map(|(_, it)| &it.file));
    }

    fn add_derived_files(&mut self, files: &'a [(FragmentId, DerivedFile)]) {
        self.0.extend(files.iter().map(|(_, it)| &it.file));
    }
}
