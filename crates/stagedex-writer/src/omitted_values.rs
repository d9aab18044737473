//! The values that the rows of an upsert omit, which must not erase stored ones.

use std::collections::{BTreeMap, BTreeSet};

use arrow_array::ArrayRef;
use roaring::RoaringBitmap;
use stagedex_core::{Error, FileSource, Result, RowAddress, Schema};
use stagedex_rows::{FieldPath, Omissions, RowReader, convert_to_json, find_field_values};
use stagedex_table::Manifest;

use crate::key_set::KeyMatch;
use crate::value_batches::ValueBatches;

/// For each column or struct field, the offsets of the rows of one new fragment that omit it.
#[derive(Default)]
pub(crate) struct OmittedValues(BTreeMap<FieldPath, RoaringBitmap>);

impl OmittedValues {
    /// Iterates over the columns and fields that the row at `offset` omits.
    pub fn iterate_paths(&self, offset: u32) -> impl Iterator<Item = &FieldPath> {
        self.0
            .iter()
            .filter(move |(_, offsets)| offsets.contains(offset))
            .map(|(path, _)| path)
    }

    pub fn into_omissions(self, row_count: u32) -> Omissions {
        let convert =
            |offsets: RoaringBitmap| (0..row_count).map(|row| offsets.contains(row)).collect();
        self.0
            .into_iter()
            .map(|(path, offsets)| (path, convert(offsets)))
            .collect()
    }

    pub fn add_batch(&mut self, first_offset: u32, omissions: Omissions) {
        for (path, is_omitted) in omissions {
            let offsets = is_omitted.set_indices_u32().map(|row| first_offset + row);
            self.0.entry(path).or_default().extend(offsets);
        }
    }
}

/// Returns the first row in which `path` is not null. `column` holds the values of its column.
pub(crate) fn find_non_null_row(column: &ArrayRef, path: &FieldPath) -> Option<usize> {
    let values = find_field_values(column, &path[1..]).filter(|values| !values.is_empty())?;
    values
        .logical_nulls()
        .map_or(Some(0), |nulls| nulls.valid_indices().next())
}

/// Fails, naming the columns, if a new row omits a value that is not null in the row it replaces.
/// The new rows have `schema`, and `omitted_values` has an entry for each of their fragments.
pub(crate) fn check_omitted_values(
    schema: &Schema,
    omitted_values: &[OmittedValues],
    matches: &[KeyMatch],
    manifest: &Manifest,
    rows: &RowReader<&dyn FileSource>,
) -> Result<()> {
    let mut erased_values = Vec::new();
    let all_paths = omitted_values.iter().flat_map(|values| values.0.keys());
    let field_paths: BTreeSet<_> = all_paths.filter(|path| path.len() > 1).cloned().collect();
    let paths = manifest.schema.columns.iter().flat_map(|column| {
        let field_paths = field_paths.iter().filter(|path| path[0] == column.name);
        std::iter::once(vec![column.name.clone()]).chain(field_paths.cloned())
    });
    for path in paths {
        let name = path[0].as_str();
        let is_new_column = schema.find_column(name).is_err();
        let is_omitted = |found: &&KeyMatch| {
            let offsets = omitted_values[found.input.fragment_id() as usize]
                .0
                .get(&path);
            is_new_column || offsets.is_some_and(|offsets| offsets.contains(found.input.offset()))
        };
        let addresses: Vec<RowAddress> = matches
            .iter()
            .filter(is_omitted)
            .map(|found| found.stored)
            .collect();
        let (mut batches, mut remainder) = (ValueBatches::new(rows, manifest), &*addresses);
        while !remainder.is_empty() {
            let (addresses, values) = batches.read_next(&mut remainder, &[name])?;
            if let Some(row) = find_non_null_row(&values[0], &path) {
                erased_values.push((path.join("."), addresses[row]));
                break;
            }
        }
    }
    let Some(&(_, address)) = erased_values.first() else {
        return Ok(());
    };
    let keys = rows.take_rows(
        &manifest.fragments.to_vec(),
        &[address],
        &[&manifest.schema.key],
    )?;
    let names: Vec<_> = erased_values.iter().map(|(name, _)| name).collect();
    Err(Error::invalid_input(format!(
        "the upsert omits the columns {names:?}, whose stored values are not null, for example in \
         the row with key {}; an upsert replaces whole rows, so send these values, or null to \
         clear them, or use update to keep them",
        convert_to_json(&keys[0])?[0]
    )))
}
