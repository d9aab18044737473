//! Checks that an import erases no value of a column that its source lacks.

use stagedex_build::Lease;
use stagedex_core::{Error, Result, RowChecksum, TaskOutput, codec};
use stagedex_index::RowSource;

use crate::context::{AttemptFiles, FragmentFiles};

pub(crate) fn run_column_check(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let assignment = &lease.assignment;
    let names: Vec<String> = codec::decode(&assignment.graph_parameters)?;
    let (fragment_files, mut rows) = (FragmentFiles(files), RowChecksum::default());
    let reader = fragment_files.create_reader(assignment.schema.clone());
    let columns = Vec::from_iter(names.iter().map(String::as_str));
    files.resume_computing()?;
    reader.scan_rows(&assignment.slices, &columns, &mut |batch| {
        let mut columns = names.iter().zip(&batch.columns);
        if let Some((name, _)) = columns.find(|(_, it)| it.logical_null_count() < it.len()) {
            return Err(create_missing_column_error(name));
        }
        rows += batch.addresses.into_iter().collect();
        Ok(())
    })?;
    Ok(TaskOutput {
        rows,
        ..TaskOutput::default()
    })
}

pub(crate) fn create_missing_column_error(name: &str) -> Error {
    Error::invalid_input(format!(
        "the source lacks column {name:?}, which has stored values; add the column to every \
         object, with nulls to clear them"
    ))
}
