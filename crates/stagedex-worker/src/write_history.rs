//! Reads the writes of consecutive versions, for a replacement with `if_greater`.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow_array::ArrayRef;
use stagedex_build::{
    Deletes, HistoryOutput, HistoryParameters, INTERMEDIATE_FILE_PREFIX, Lease, MATCHED_ROW_BYTES,
    extend_columns,
};
use stagedex_core::{
    DeletionFile, Error, FileRef, Fragment, FragmentSlice, Key, Result, TaskOutput, codec,
};
use stagedex_index::RowSource;
use stagedex_storage::EncodedFile;
use stagedex_table::{
    FragmentChange, Manifest, ManifestLoader, Operation, RowMove, WriteDetails, read_write_history,
};
use stagedex_writer::{check_order_values, compare_order_values, find_order_column, parse_filter};

use crate::context::{AttemptFiles, FragmentFiles};
use crate::row_match::read_keys;

/// A task holds the keys of the rows that one version replaces or deletes.
const MAX_REMOVED_ROW_COUNT: u64 = 2_000_000;
/// A file of deletes takes no further version once it has this many keys.
const FILE_KEY_COUNT: usize = 100_000;

pub(crate) fn run_history_task(
    lease: &Lease,
    files: &AttemptFiles,
    loader: &ManifestLoader,
) -> Result<TaskOutput> {
    let (schema, table) = (&lease.assignment.schema, &lease.scope.table);
    let parameters: HistoryParameters = codec::decode(&lease.assignment.task.parameters)?;
    find_order_column(schema, &parameters.if_greater)?;
    let numbers = parameters.first_version..=parameters.last_version;
    let versions = files.wait_for_read(read_write_history(&files.store, table, numbers))?;
    let load_manifest = |version| files.wait_for_read(loader.load_manifest(table, version));
    let fragment_files = FragmentFiles(files);
    let mut history = History {
        lease,
        files,
        reader: &fragment_files.create_reader(schema.clone()),
        if_greater: &parameters.if_greater,
        deletes: Deletes::default(),
        delete_files: Vec::new(),
        has_filters: false,
    };
    let read_first_new_id = || {
        let numbers = parameters.since_version..=parameters.since_version;
        let versions = files.wait_for_read(read_write_history(&files.store, table, numbers))?;
        let manifest = files.wait_for_read(loader.load_manifest(table, &versions[0].0))?;
        Result::Ok(manifest.next_fragment_id)
    };
    let first_new_id = LazyCell::new(read_first_new_id);
    let (mut written_fragments, mut row_moves) = (Vec::new(), Vec::new());
    let mut previous = load_manifest(&versions[0].0)?;
    for (version, details) in &versions[1..] {
        let manifest = load_manifest(version)?;
        let changes = manifest.fragments.list_changes(&previous.fragments);
        let added = changes
            .iter()
            .filter(|it| it.old.is_none())
            .flat_map(|it| it.new);
        match version.operation {
            _ if manifest.row_version < version.id.number => {}
            Operation::Build | Operation::AutoIndex => {
                let first_id = first_new_id.clone()?;
                let read = RowMove::read(&files.store, &previous, &manifest, details, first_id);
                row_moves.push(files.wait_for_read(read)?.ok_or_else(|| {
                    create_conflict(&manifest, "is a compaction by a release before 0.5.0")
                })?);
            }
            operation => {
                let added = Vec::from_iter(added.map(|it| extend_columns(it, schema)));
                history.read_write(operation, &manifest, details, &changes, &added)?;
                written_fragments.extend(added.iter().map(|it| (it.id, it.row_count)));
            }
        }
        if history.deletes.keys.len() >= FILE_KEY_COUNT {
            history.write_deletes()?;
        }
        previous = manifest;
    }
    history.write_deletes()?;
    Ok(TaskOutput {
        metadata: codec::encode(&HistoryOutput {
            last_version: versions[versions.len() - 1].0,
            next_fragment_id: previous.next_fragment_id,
            written_fragments,
            row_moves,
            has_filters: history.has_filters,
        }),
        files: history.delete_files,
        ..TaskOutput::default()
    })
}

fn create_conflict(manifest: &Manifest, cause: &str) -> Error {
    Error::conflict(format!(
        "version {} {cause}, so if_greater cannot resolve it; import a source that reflects it, with \
         that or a later since_version",
        manifest.version.number
    ))
}

/// The rows that one version has replaced or deleted.
#[derive(Default)]
struct RemovedRows {
    /// The column of `if_greater`.
    values: Option<ArrayRef>,
    /// For each key, the index of its greatest value, and whether the version has a new row of it.
    rows: HashMap<Key, (usize, bool)>,
}

struct History<'a> {
    lease: &'a Lease,
    files: &'a AttemptFiles,
    reader: &'a dyn RowSource,
    if_greater: &'a str,
    /// Those that `delete_files` lack.
    deletes: Deletes,
    delete_files: Vec<FileRef>,
    /// Whether one of `delete_files` has filters.
    has_filters: bool,
}

impl History<'_> {
    /// Records the deletes of the version `manifest`. Fails with `Conflict` unless its other writes, whose
    /// fragments are `added`, have raised the column.
    fn read_write(
        &mut self,
        operation: Operation,
        manifest: &Manifest,
        details: &WriteDetails,
        changes: &[FragmentChange<'_>],
        added: &[Arc<Fragment>],
    ) -> Result<()> {
        let create_conflict = |cause: &str| create_conflict(manifest, cause);
        let name = self.if_greater;
        let create_unraised_error =
            || create_conflict(&format!("wrote a row without raising column {name:?}"));
        if !operation.is_row_write() {
            return Err(create_conflict("restored or replaced all rows"));
        }
        if operation == Operation::Delete && details.delete_filters.is_empty() {
            return Err(create_conflict("is a delete by a release before 0.5.0"));
        }
        if details.unraised_columns.iter().any(|it| it == name) {
            return Err(create_unraised_error());
        }
        let mut listed_keys = HashSet::new();
        for text in &details.delete_filters {
            match parse_filter(text, manifest)? {
                (_, Some(keys)) => listed_keys.extend(keys),
                (_, None) => self.deletes.filters.push(text.clone()),
            }
        }
        let count_rows = |it: Option<&Arc<Fragment>>| it.map_or(0, |it| it.count_live_rows());
        let counts = changes
            .iter()
            .map(|it| count_rows(it.old).saturating_sub(count_rows(it.new)));
        let row_count: u64 = counts.sum();
        if row_count > MAX_REMOVED_ROW_COUNT {
            let cause = format!("replaced or deleted over {MAX_REMOVED_ROW_COUNT} rows");
            return Err(create_conflict(&cause));
        }
        self.files
            .memory
            .require_task_bytes(2 * MATCHED_ROW_BYTES * row_count)?;
        let RemovedRows { values, mut rows } = self.read_removed_rows(changes)?;
        // A row that its group writes after a delete of its key has no predecessor.
        rows.retain(|key, _| !listed_keys.contains(key));
        let added = Vec::from_iter(added.iter().cloned().map(FragmentSlice::from));
        self.reader
            .scan_rows(&added, &self.list_columns(), &mut |batch| {
                check_order_values(&batch.columns[1], name).map_err(|_| create_unraised_error())?;
                let Some(values) = &values else {
                    return Ok(());
                };
                let (keys, compare) = (
                    read_keys(&batch)?,
                    compare_order_values(&batch.columns[1], values)?,
                );
                for row in 0..batch.addresses.len() {
                    if let Some((index, is_replaced)) = rows.get_mut(&keys.get_key(row)) {
                        if compare(row, *index).is_le() {
                            return Err(create_unraised_error());
                        }
                        *is_replaced = true;
                    }
                }
                Ok(())
            })?;
        rows.retain(|_, (_, is_replaced)| !*is_replaced);
        self.deletes
            .keys
            .extend(rows.into_keys().chain(listed_keys));
        Ok(())
    }

    fn list_columns(&self) -> [&str; 2] {
        [&self.lease.assignment.schema.key, self.if_greater]
    }

    fn read_removed_rows(&self, changes: &[FragmentChange<'_>]) -> Result<RemovedRows> {
        let (mut keys, mut arrays) = (Vec::new(), Vec::new());
        let slices = self.list_removed_slices(changes)?;
        self.reader
            .scan_rows(&slices, &self.list_columns(), &mut |batch| {
                let batch_keys = read_keys(&batch)?;
                keys.extend((0..batch.addresses.len()).map(|row| batch_keys.get_key(row)));
                arrays.push(batch.columns[1].clone());
                Ok(())
            })?;
        if arrays.is_empty() {
            return Ok(RemovedRows::default());
        }
        let arrays = Vec::from_iter(arrays.iter().map(Arc::as_ref));
        let values = arrow_select::concat::concat(&arrays).map_err(Error::internal)?;
        let (compare, mut rows) = (compare_order_values(&values, &values)?, HashMap::new());
        for (index, key) in keys.into_iter().enumerate() {
            let (greatest, _) = rows.entry(key).or_insert((index, false));
            if compare(index, *greatest).is_gt() {
                *greatest = index;
            }
        }
        Ok(RemovedRows {
            values: Some(values),
            rows,
        })
    }

    /// Returns slices of the old fragments, whose live rows are those that `changes` delete.
    fn list_removed_slices(&self, changes: &[FragmentChange<'_>]) -> Result<Vec<FragmentSlice>> {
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
        for (fragment, [old, new]) in fragments.into_iter().zip(offsets.as_chunks().0) {
            slices.extend((new - old).into_iter().map(|offset| FragmentSlice {
                fragment: fragment.clone(),
                offsets: offset..offset + 1,
            }));
        }
        Ok(slices)
    }

    fn write_deletes(&mut self) -> Result<()> {
        let deletes = std::mem::take(&mut self.deletes);
        self.has_filters |= !deletes.filters.is_empty();
        if !deletes.keys.is_empty() || !deletes.filters.is_empty() {
            let name = format!(
                "{INTERMEDIATE_FILE_PREFIX}deletes-{}",
                self.delete_files.len()
            );
            let path = self.files.get_file_path(self.lease, &name);
            let file = EncodedFile::encode(&path, vec![codec::encode(&deletes)], 0);
            self.delete_files.push(self.files.upload_file(file)?);
        }
        Ok(())
    }
}
