//! Reads the writes of consecutive versions, for a replacement with `if_greater`.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow_array::ArrayRef;
use stagedex_build::{
    Deletes, HistoryOutput, HistoryParameters, INTERMEDIATE_FILE_PREFIX, MATCHED_ROW_BYTES, RowSet,
    WidenableFilter, extend_columns,
};
use stagedex_core::{
    Error, FileRef, FileSource, Fragment, FragmentSlice, Key, Result, TaskOutput, codec,
};
use stagedex_index::RowSource;
use stagedex_storage::EncodedFile;
use stagedex_table::{
    FragmentChange, Manifest, Operation, RowMove, WriteDetails, read_write_history,
};
use stagedex_writer::{
    compare_order_values, find_invalid_order_value, find_order_column, list_possible_keys,
    parse_filter,
};

use crate::context::{AttemptFiles, FragmentFiles};
use crate::key_rows::{format_key, read_keys};
use crate::source_filters::{check_filter_meaning, match_filters};
use crate::table_versions::TableVersions;

/// A task holds the keys of the rows that one version replaces or deletes.
const MAX_REMOVED_ROW_COUNT: u64 = 2_000_000;
/// A file of deletes takes no further version once it has this many keys.
const FILE_KEY_COUNT: usize = 100_000;
const CONCURRENT_FILE_COUNT: usize = 16;

pub(crate) fn run_history_task(table_versions: TableVersions<'_>) -> Result<TaskOutput> {
    let TableVersions {
        lease,
        files,
        loader,
    } = table_versions;
    let (schema, table) = (&lease.assignment.schema, &lease.scope.table);
    let parameters: HistoryParameters = codec::decode(&lease.assignment.task.parameters)?;
    find_order_column(schema, &parameters.if_greater)?;
    let numbers = parameters.first_version..=parameters.last_version;
    let versions = files.wait_for_read(read_write_history(&files.store, table, numbers))?;
    let load_manifest = |version| files.wait_for_read(loader.load_manifest(table, version));
    let fragment_files = FragmentFiles(files);
    let mut history = History {
        versions: table_versions,
        reader: &fragment_files.create_reader(schema.clone()),
        if_greater: &parameters.if_greater,
        deletes: Deletes::default(),
        delete_files: Vec::new(),
        key_counts: Vec::new(),
        has_filters: false,
    };
    let read_first_new_id = || {
        let manifest = table_versions.load_manifest(parameters.since_version)?;
        Result::Ok(manifest.next_fragment_id)
    };
    let first_new_id = LazyCell::new(read_first_new_id);
    let (mut written_fragments, mut row_moves) = (Vec::new(), Vec::new());
    let mut compacted_ids = Vec::new();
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
                compacted_ids.extend(&details.compacted_ids);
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
        if history.count_pending_keys() >= FILE_KEY_COUNT {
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
            compacted_ids,
            has_filters: history.has_filters,
            key_counts: history.key_counts,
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

/// Reads files that a history task has written.
pub(crate) fn visit_deletes(
    files: &AttemptFiles,
    delete_files: &[FileRef],
    visit: &mut dyn FnMut(Deletes) -> Result<()>,
) -> Result<()> {
    for delete_files in delete_files.chunks(CONCURRENT_FILE_COUNT) {
        let requests = Vec::from_iter(delete_files.iter().map(|it| (it, 0..it.content_length)));
        for content in files.read_ranges(&requests)? {
            visit(codec::decode(&content)?)?;
        }
    }
    Ok(())
}

/// The rows that one version has replaced or deleted.
#[derive(Default)]
struct RemovedRows {
    /// The keys of those that a filter has deleted.
    matched_keys: HashSet<Key>,
    /// The column of `if_greater`.
    values: Option<ArrayRef>,
    /// For each key of the others, the index of its greatest value, and whether a new row exceeds that.
    rows: HashMap<Key, (usize, bool)>,
}

struct History<'a> {
    versions: TableVersions<'a>,
    reader: &'a dyn RowSource,
    if_greater: &'a str,
    /// Those that `delete_files` lack.
    deletes: Deletes,
    delete_files: Vec<FileRef>,
    /// For each of `delete_files`.
    key_counts: Vec<u64>,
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
        let create_unraised_error = |key: Option<&Key>| {
            let key = key.map_or_else(String::new, |it| format!(" of key {}", format_key(it)));
            create_conflict(&format!("wrote a row{key} without raising column {name:?}"))
        };
        if !operation.is_row_write() {
            return Err(create_conflict("restored or replaced all rows"));
        }
        if operation == Operation::Delete && details.delete_filters.is_empty() {
            return Err(create_conflict("is a delete by a release before 0.5.0"));
        }
        if details.unraised_columns.iter().any(|it| it == name) {
            return Err(create_unraised_error(None));
        }
        let (mut listed_keys, mut filters) = (HashSet::new(), Vec::new());
        let schema = &self.versions.lease.assignment.schema;
        for text in &details.delete_filters {
            match parse_filter(text, manifest)? {
                (_, Some(keys)) => listed_keys.extend(keys),
                (filter, None) => {
                    self.record_widenable_filter(text, &filter.columns(), manifest)?;
                    match list_possible_keys(&filter, manifest) {
                        Some(keys) => self.deletes.keyed_filters.push((text.clone(), keys)),
                        None => self.deletes.filters.push(text.clone()),
                    }
                    filters.push(text.clone());
                }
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
        let memory = &self.versions.files.memory;
        memory.require_task_bytes(2 * MATCHED_ROW_BYTES * row_count)?;
        let slices = self.versions.list_removed_slices(changes)?;
        // Without new rows, the version has only deleted. A group applies its filters before its other
        // writes, so they have deleted all rows that they match.
        let filtered_rows =
            (!added.is_empty()).then(|| match_filters(&filters, schema, &slices, self.reader));
        let RemovedRows {
            mut matched_keys,
            values,
            mut rows,
        } = self.read_removed_rows(&slices, filtered_rows.transpose()?.as_ref())?;
        // A row that its group writes after a delete of its key has no predecessor.
        rows.retain(|key, _| !listed_keys.contains(key));
        matched_keys.retain(|key| !listed_keys.contains(key));
        let added = Vec::from_iter(added.iter().cloned().map(FragmentSlice::from));
        self.reader
            .scan_rows(&added, &self.list_columns(), &mut |batch| {
                let keys = read_keys(&batch)?;
                if let Some(row) = find_invalid_order_value(&batch.columns[1])? {
                    return Err(create_unraised_error(Some(&keys.get_key(row))));
                }
                let Some(values) = &values else {
                    return Ok(());
                };
                let compare = compare_order_values(&batch.columns[1], values)?;
                for row in 0..batch.addresses.len() {
                    if let Some((index, is_raised)) = rows.get_mut(&keys.get_key(row)) {
                        *is_raised |= compare(row, *index).is_gt();
                    }
                }
                Ok(())
            })?;
        let unraised_rows = rows.iter().filter(|(_, (_, is_raised))| !is_raised);
        if let Some(key) = unraised_rows.map(|(key, _)| key).min() {
            return Err(create_unraised_error(Some(key)));
        }
        self.deletes.listed_keys.extend(listed_keys);
        self.deletes.matched_keys.extend(matched_keys);
        // An upsert replaces all rows of its key, so it leaves no row of `since_version` beside its own.
        if operation != Operation::Upsert {
            self.deletes.updated_keys.extend(rows.into_keys());
        }
        Ok(())
    }

    /// Checks the filter `text` of the version `manifest`, which tests the columns `names`. The tasks that
    /// apply it check it again, because their schema may be wider than this task's.
    fn record_widenable_filter(
        &mut self,
        text: &str,
        names: &[&str],
        manifest: &Manifest,
    ) -> Result<()> {
        let columns = manifest.schema.columns.iter();
        let columns = columns.filter(|it| it.can_widen && names.contains(&it.name.as_str()));
        let columns = Vec::from_iter(columns.cloned());
        if !columns.is_empty() {
            let filter = WidenableFilter {
                version: manifest.version.number,
                text: text.into(),
                columns,
            };
            check_filter_meaning(&filter, &self.versions.lease.assignment.schema)?;
            self.deletes.widenable_filters.push(filter);
        }
        Ok(())
    }

    fn list_columns(&self) -> [&str; 2] {
        [&self.versions.lease.assignment.schema.key, self.if_greater]
    }

    /// Without `filtered_rows`, all rows of `slices` count as deleted by a filter.
    fn read_removed_rows(
        &self,
        slices: &[FragmentSlice],
        filtered_rows: Option<&RowSet>,
    ) -> Result<RemovedRows> {
        let (mut keys, mut arrays, mut removed) = (Vec::new(), Vec::new(), RemovedRows::default());
        self.reader
            .scan_rows(slices, &self.list_columns(), &mut |batch| {
                let batch_keys = read_keys(&batch)?;
                for (row, &address) in batch.addresses.iter().enumerate() {
                    let is_filtered = filtered_rows.is_none_or(|it| it.contains(address));
                    keys.push((batch_keys.get_key(row), is_filtered));
                }
                arrays.push(batch.columns[1].clone());
                Ok(())
            })?;
        if arrays.is_empty() {
            return Ok(removed);
        }
        let arrays = Vec::from_iter(arrays.iter().map(Arc::as_ref));
        let values = arrow_select::concat::concat(&arrays).map_err(Error::internal)?;
        let compare = compare_order_values(&values, &values)?;
        for (index, (key, is_filtered)) in keys.into_iter().enumerate() {
            if is_filtered {
                removed.matched_keys.insert(key);
                continue;
            }
            let (greatest, _) = removed.rows.entry(key).or_insert((index, false));
            if compare(index, *greatest).is_gt() {
                *greatest = index;
            }
        }
        removed.values = Some(values);
        Ok(removed)
    }

    fn count_pending_keys(&self) -> usize {
        let deletes = &self.deletes;
        let filtered_count: usize = deletes.keyed_filters.iter().map(|it| it.1.len()).sum();
        deletes.listed_keys.len()
            + deletes.matched_keys.len()
            + deletes.updated_keys.len()
            + filtered_count
    }

    fn write_deletes(&mut self) -> Result<()> {
        let (key_count, deletes) = (self.count_pending_keys(), std::mem::take(&mut self.deletes));
        self.has_filters |= !deletes.filters.is_empty();
        if key_count > 0 || !deletes.filters.is_empty() {
            let TableVersions { lease, files, .. } = self.versions;
            let name = format!(
                "{INTERMEDIATE_FILE_PREFIX}deletes-{}",
                self.delete_files.len()
            );
            let path = files.get_file_path(lease, &name);
            let file = EncodedFile::encode(&path, vec![codec::encode(&deletes)], 0);
            self.delete_files.push(files.upload_file(file)?);
            self.key_counts.push(key_count as u64);
        }
        Ok(())
    }
}
