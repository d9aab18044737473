//! Reads the versions that an import's transaction holds, and the rows that one of them has lost.

use std::sync::Arc;

use stagedex_build::{Lease, extend_columns};
use stagedex_core::{DeletionFile, Fragment, FragmentSlice, Result};
use stagedex_scalar::create_slices;
use stagedex_table::{FragmentChange, Manifest, ManifestLoader, read_write_history};

use crate::context::AttemptFiles;

#[derive(Clone, Copy)]
pub(crate) struct TableVersions<'a> {
    pub lease: &'a Lease,
    pub files: &'a AttemptFiles,
    pub loader: &'a ManifestLoader,
}

impl TableVersions<'_> {
    pub fn load_manifest(&self, number: u64) -> Result<Arc<Manifest>> {
        let (files, table) = (self.files, &self.lease.scope.table);
        let versions = read_write_history(&files.store, table, number..=number);
        let versions = files.wait_for_read(versions)?;
        files.wait_for_read(self.loader.load_manifest(table, &versions[0].0))
    }

    /// Returns the fragments of the version `number`, with the columns of the task's schema.
    pub fn load_fragments(&self, number: u64) -> Result<Vec<Arc<Fragment>>> {
        let (manifest, schema) = (self.load_manifest(number)?, &self.lease.assignment.schema);
        Ok(Vec::from_iter(
            (manifest.fragments.iter()).map(|it| extend_columns(it, schema)),
        ))
    }

    /// Returns slices of the old fragments, whose live rows are those that `changes` delete or move.
    pub fn list_removed_slices(
        &self,
        changes: &[FragmentChange<'_>],
    ) -> Result<Vec<FragmentSlice>> {
        let (mut slices, mut fragments, mut deletions) = (Vec::new(), Vec::new(), Vec::new());
        let no_deletions = DeletionFile::default();
        for change in changes {
            let Some(old) = change.old else { continue };
            let fragment = extend_columns(old, &self.lease.assignment.schema);
            match change.new {
                None => slices.push(fragment.into()),
                Some(new) if new.deletions != old.deletions => {
                    fragments.push(fragment);
                    deletions.extend(
                        [old, new].map(|it| it.deletions.as_ref().unwrap_or(&no_deletions)),
                    );
                }
                Some(_) => {}
            }
        }
        let offsets = DeletionFile::read_offsets(&deletions, self.files)?;
        for (fragment, [old, new]) in fragments.iter().zip(offsets.as_chunks().0) {
            slices.extend(create_slices(fragment, new - old));
        }
        Ok(slices)
    }
}
