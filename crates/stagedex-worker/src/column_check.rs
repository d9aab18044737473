//! Checks that an import erases no value of a column that its source lacks.

use arrow_array::ArrayRef;
use arrow_buffer::NullBuffer;
use stagedex_build::{FieldPath, Lease};
use stagedex_core::{Error, FragmentSlice, Key, Result, Schema, TaskOutput, codec};
use stagedex_index::RowSource;
use stagedex_rows::find_field_values;

use crate::context::{AttemptFiles, FragmentFiles};
use crate::key_rows::{format_key, read_keys};

/// Release 0.5.0 logged the names of columns instead of paths.
fn decode_paths(parameters: &[u8]) -> Result<Vec<FieldPath>> {
    codec::decode(parameters).or_else(|_| {
        let names: Vec<String> = codec::decode(parameters)?;
        Ok(names.into_iter().map(|name| vec![name]).collect())
    })
}

pub(crate) fn run_column_check(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let (schema, slices) = (&lease.assignment.schema, &lease.assignment.slices);
    let paths = decode_paths(&lease.assignment.graph_parameters)?;
    let fragment_files = FragmentFiles(files);
    let reader = fragment_files.create_reader(schema.clone());
    files.resume_computing()?;
    check_dropped_rows(&reader, schema, slices.clone(), &paths)?;
    Ok(TaskOutput {
        rows: slices
            .iter()
            .map(|it| it.fragment.compute_live_checksum())
            .sum(),
        ..TaskOutput::default()
    })
}

/// Fails if a live row of `slices`, which the import drops, has a value in one of `missing_columns`.
pub(crate) fn check_dropped_rows(
    reader: &dyn RowSource,
    schema: &Schema,
    mut slices: Vec<FragmentSlice>,
    missing_columns: &[FieldPath],
) -> Result<()> {
    let indexes = missing_columns
        .iter()
        .map(|it| Ok(schema.find_column(&it[0])?.0));
    let indexes: Vec<usize> = indexes.collect::<Result<_>>()?;
    slices.retain(|slice| {
        indexes
            .iter()
            .any(|&it| slice.fragment.column_bytes[it] > 0)
    });
    let mut columns = vec![schema.key.as_str()];
    columns.extend(missing_columns.iter().map(|path| path[0].as_str()));
    reader.scan_rows(&slices, &columns, &mut |batch| {
        let (keys, values) = (
            read_keys(&batch)?,
            MissingValues::new(missing_columns, &batch.columns[1..]),
        );
        (0..batch.addresses.len()).try_for_each(|row| values.check_row(row, || keys.get_key(row)))
    })
}

/// Which stored rows of one batch have a value that the source lacks.
pub(crate) struct MissingValues<'a>(Vec<(&'a FieldPath, Option<NullBuffer>)>);

impl<'a> MissingValues<'a> {
    /// `columns` has the column of each of `paths`.
    pub fn new(paths: &'a [FieldPath], columns: &[ArrayRef]) -> Self {
        let find_nulls = |(path, column): (&'a FieldPath, &ArrayRef)| {
            // The value below a null struct is undefined.
            let mut nulls = None;
            for length in 1..=path.len() {
                let own_nulls = find_field_values(column, &path[1..length])?.logical_nulls();
                nulls = NullBuffer::union(nulls.as_ref(), own_nulls.as_ref());
            }
            Some((path, nulls))
        };
        Self(paths.iter().zip(columns).filter_map(find_nulls).collect())
    }

    pub fn check_row(&self, row: usize, get_key: impl Fn() -> Key) -> Result<()> {
        let mut columns = self.0.iter();
        match columns.find(|(_, nulls)| nulls.as_ref().is_none_or(|it| it.is_valid(row))) {
            Some((path, _)) => Err(Error::invalid_input(format!(
                "the source lacks column {:?}, which has stored values, for example for key {}; add \
                 the column to every object, with nulls to clear them",
                path.join("."),
                format_key(&get_key())
            ))),
            None => Ok(()),
        }
    }
}
