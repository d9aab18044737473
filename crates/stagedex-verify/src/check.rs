//! Reads the files of one task, and computes the checksums of their live rows.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use roaring::RoaringBitmap;
use stagedex_core::{
    DeletionFile, Error, ErrorKind, FileSource, Fragment, FragmentId, IndexKind, Result,
    RowAddress, RowChecksum,
};
use stagedex_index::RowSource;
use stagedex_rows::{FragmentCache, RowReader};
use stagedex_search::get_index_type;
use stagedex_table::Manifest;
use stagedex_vector::find_omitted_rows;

use crate::files::{ReadObject, SegmentFiles, VerifiedFiles};
use crate::task::{GroupChecksums, Grouping, SegmentPosition, TaskInput, VerifyOutput, VerifyTask};

/// The row count and the deleted offsets of each fragment of a segment.
type FragmentRows = HashMap<FragmentId, (u32, RoaringBitmap)>;

/// Verifies every byte of the files of `task`. Defects are part of the output; an error means that
/// the task cannot tell. `stored_files` and `read_object` must both bypass every cache.
pub fn run_task(
    manifest: &Manifest,
    task: &VerifyTask,
    stored_files: &dyn FileSource,
    read_object: ReadObject<'_>,
) -> Result<VerifyOutput> {
    let mut checker = Checker {
        manifest,
        grouping: &task.grouping,
        output: VerifyOutput::default(),
    };
    // A read that the store refuses, as for wrong credentials, says nothing about the file.
    let read_error = OnceLock::new();
    let read_object = &|file: &_| {
        read_object(file).inspect_err(|error| {
            if !is_damage(error) {
                read_error.get_or_init(|| error.clone());
            }
        })
    };
    match &task.input {
        TaskInput::IndexFiles(position, file_positions) => {
            let fragments = checker.read_deletions(*position, stored_files)?;
            let shared = VerifiedFiles::new(read_object);
            for &file in file_positions {
                let files = SegmentFiles {
                    checked_file: &position.get_segment(manifest).files[file],
                    checked: &VerifiedFiles::new(read_object),
                    shared: &shared,
                };
                let result = checker.check_index_file(&files, *position, file, &fragments);
                checker.record_result(result, &[*position])?;
                // The check may have stopped at another file of the segment.
                let result = files.checked.verify_file(files.checked_file);
                checker.record_result(result, &[*position])?;
            }
        }
        TaskInput::Fragments(inputs) => {
            for input in inputs {
                let fragment = &manifest.fragments[input.position];
                let segments: Vec<_> = SegmentPosition::iterate_positions(manifest)
                    .filter(|position| {
                        position
                            .get_segment(manifest)
                            .fragment_ids
                            .contains(fragment.id)
                    })
                    .collect();
                let files = VerifiedFiles::new(read_object);
                let result = checker.check_fragment(&files, fragment, &segments);
                checker.record_result(result, &segments)?;
                // The check stops at the first damaged file, and reads no derived file.
                for file in &input.files {
                    checker.record_result(files.verify_file(file), &[])?;
                }
            }
        }
    }
    read_error.into_inner().map_or(Ok(checker.output), Err)
}

fn is_damage(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::DamagedFile { .. })
}

struct Checker<'a> {
    manifest: &'a Manifest,
    grouping: &'a Grouping,
    output: VerifyOutput,
}

impl Checker<'_> {
    /// Records a defect of a file that has rows of `segments`, and returns any other failure.
    fn record_result(&mut self, result: Result<()>, segments: &[SegmentPosition]) -> Result<()> {
        match result {
            Err(Error {
                kind: ErrorKind::DamagedFile { .. } | ErrorKind::Internal,
                message,
            }) => {
                self.output.incomplete_segments.extend(segments);
                self.output.file_errors.insert(message);
                Ok(())
            }
            result => result,
        }
    }

    fn find_checksums(
        &mut self,
        position: SegmentPosition,
        address: RowAddress,
    ) -> Option<&mut GroupChecksums> {
        let group = self.grouping.find_group(address)?;
        Some(self.output.checksums.entry((position, group)).or_default())
    }

    fn read_deletions(
        &mut self,
        position: SegmentPosition,
        files: &dyn FileSource,
    ) -> Result<FragmentRows> {
        let manifest = self.manifest;
        let mut rows = FragmentRows::new();
        let mut read = || {
            let deletions = position
                .iterate_fragments(manifest)
                .flat_map(|fragment| &fragment.deletions);
            let mut bitmaps =
                DeletionFile::read_offsets(&Vec::from_iter(deletions), files)?.into_iter();
            for fragment in position.iterate_fragments(manifest) {
                let offsets = match &fragment.deletions {
                    Some(_) => bitmaps.next().unwrap_or_default(),
                    None => RoaringBitmap::new(),
                };
                rows.insert(fragment.id, (fragment.row_count, offsets));
            }
            Ok(())
        };
        match read() {
            Err(error) if !is_damage(&error) => Err(error),
            result => self.record_result(result, &[position]).map(|()| rows),
        }
    }

    fn check_index_file(
        &mut self,
        files: &SegmentFiles<'_>,
        position: SegmentPosition,
        file: usize,
        fragments: &FragmentRows,
    ) -> Result<()> {
        let manifest = self.manifest;
        let segment = position.get_segment(manifest);
        let index_type = get_index_type(&manifest.indexes[position.index].spec.kind);
        index_type.visit_file_rows(segment, file, files, &mut |rows| {
            for row in rows {
                let id = segment.fragment_id_map.get_fragment_id(row.fragment_id());
                let address = RowAddress::new(id, row.offset());
                let problem = match fragments.get(&id) {
                    // The fragment left the table after the segment was built.
                    None if segment.fragment_ids.contains(id) => continue,
                    None => " outside its segment",
                    Some((row_count, _)) if row.offset() >= *row_count => {
                        " beyond the fragment's end"
                    }
                    Some((_, deleted_offsets)) => {
                        if !deleted_offsets.contains(row.offset())
                            && let Some(checksums) = self.find_checksums(position, address)
                        {
                            checksums.indexed += address.into();
                        }
                        continue;
                    }
                };
                self.output
                    .add_error(|| position.describe_row(manifest, "holds", address) + problem);
            }
        })?;
        let column_names = manifest.indexes[position.index].spec.kind.columns().iter();
        for (_, column) in column_names.flat_map(|name| manifest.schema.find_column(name)) {
            index_type.check_column_type(&segment.files[file], &column.column_type, files)?;
        }
        Ok(())
    }

    fn check_fragment(
        &mut self,
        files: &VerifiedFiles<'_>,
        fragment: &Arc<Fragment>,
        segments: &[SegmentPosition],
    ) -> Result<()> {
        let Manifest {
            schema, indexes, ..
        } = self.manifest;
        let reader = RowReader::new(schema.clone(), files, FragmentCache::new(64 << 20));
        reader.read_deletions(fragment)?;
        let columns = Vec::from_iter(schema.columns.iter().map(|column| column.name.as_str()));
        let mut checksum = RowChecksum::default();
        reader.scan_rows(&[fragment.clone().into()], &columns, &mut |batch| {
            checksum += batch.addresses.iter().copied().collect();
            for &position in segments {
                let mut is_expected = vec![true; batch.addresses.len()];
                if let IndexKind::Vector { column, metric, .. } = &indexes[position.index].spec.kind
                {
                    let vectors = &batch.columns[schema.find_column(column)?.0];
                    for row in find_omitted_rows(vectors, *metric)? {
                        is_expected[row] = false;
                    }
                }
                for (&address, is_expected) in batch.addresses.iter().zip(is_expected) {
                    if is_expected && let Some(checksums) = self.find_checksums(position, address) {
                        checksums.expected += address.into();
                    }
                }
            }
            Ok(())
        })?;
        if checksum != fragment.compute_live_checksum() {
            let cause = "its live rows differ from those that the manifest records";
            return Err(Error::damaged_file(&fragment.file.path, cause));
        }
        Ok(())
    }
}
