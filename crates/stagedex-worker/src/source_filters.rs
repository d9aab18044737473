//! Applies the filters of deletes to the source of a replacement with `if_greater`.

use std::collections::BTreeSet;

use stagedex_build::{FilterParameters, Lease, RowSet, WidenableFilter};
use stagedex_core::{Error, FragmentSlice, Result, Schema, TaskOutput, codec, split_by_bytes};
use stagedex_index::RowSource;
use stagedex_scalar::{Filter, select_rows};
use stagedex_writer::find_order_column;

use crate::context::{AttemptFiles, FragmentFiles};
use crate::key_rows::check_source_values;
use crate::write_history::visit_deletes;

/// One scan evaluates filters of up to this total length, or a single one.
const SCANNED_FILTER_BYTES: u64 = 256 << 10;

/// Fails with `Conflict` unless `filter` means in `schema` what it meant in its version.
pub(crate) fn check_filter_meaning(filter: &WidenableFilter, schema: &Schema) -> Result<()> {
    let WidenableFilter {
        version,
        text,
        columns,
    } = filter;
    let (mut changed_names, mut keeps_meaning) = (Vec::new(), true);
    for earlier in columns {
        let (_, column) = schema.find_column(&earlier.name)?;
        if column != earlier {
            changed_names.push(format!("{:?}", column.name));
        }
        if column.column_type != earlier.column_type {
            keeps_meaning &= match earlier.is_untyped() {
                // Text that becomes a time loses its spelling, and `""` becomes null.
                true => [earlier, column]
                    .iter()
                    .all(|it| !it.widening_limits.has_date_text),
                // The values are unchanged, but only integers are compared with the exact literal.
                false => !may_round_to_integer(text),
            };
        } else if earlier.is_untyped()
            && earlier.widening_limits.has_date_text
            && !column.is_untyped()
        {
            // `""` now precedes a date, as any other text may.
            keeps_meaning &= !may_compare_order(text);
        }
    }
    if changed_names.is_empty() || keeps_meaning && Filter::parse(text, schema).is_ok() {
        return Ok(());
    }
    Err(Error::conflict(format!(
        "version {version} deleted by the filter `{text:.200}`, whose column {} has since widened, so \
         if_greater cannot resolve it; import a source that reflects it, with that or a later since_version",
        changed_names.join(" or ")
    )))
}

/// Whether the filter `text` may have an operator that orders its operands.
fn may_compare_order(text: &str) -> bool {
    text.contains(['<', '>']) || text.to_ascii_lowercase().contains("between")
}

/// Whether the filter `text` may have a fraction that is an integer in `f64`, which keeps 15 digits.
fn may_round_to_integer(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    text.split(|it| !"0123456789.e+-".contains(it))
        .any(|number| {
            (number.len() > 16 || number.contains("e-"))
                && number.contains(['.', 'e'])
                && number.parse::<f64>().is_ok_and(|it| it.fract() == 0.0)
        })
}

/// Returns filters that are together true for the rows of any of `texts`.
fn unite_filters(texts: &[String], schema: &Schema) -> impl Iterator<Item = Result<Filter>> {
    split_by_bytes(texts, SCANNED_FILTER_BYTES, |it| it.len() as u64).map(|texts| {
        let filters = texts.iter().map(|text| Filter::parse(text, schema));
        Ok(Filter::from_union(filters.collect::<Result<Vec<_>>>()?))
    })
}

/// Returns the live rows of `slices` that one of the filters `texts` matches.
pub(crate) fn match_filters(
    texts: &[String],
    schema: &Schema,
    slices: &[FragmentSlice],
    reader: &dyn RowSource,
) -> Result<RowSet> {
    let mut rows = RowSet::default();
    for filter in unite_filters(texts, schema) {
        let filter = filter?;
        reader.scan_rows(slices, &filter.columns(), &mut |batch| {
            let matches = filter.test_rows(&batch.columns, batch.addresses.len())?;
            matches
                .set_indices()
                .for_each(|row| rows.insert(batch.addresses[row]));
            Ok(())
        })?;
    }
    Ok(rows)
}

pub(crate) fn run_filter_task(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let (assignment, schema) = (&lease.assignment, &lease.assignment.schema);
    let parameters: FilterParameters = codec::decode(&assignment.graph_parameters)?;
    let fragment_files = FragmentFiles(files);
    let reader = fragment_files.create_reader(schema.clone());
    files.resume_computing()?;
    if let Some(name) = &parameters.checked_column {
        find_order_column(schema, name)?;
        reader.scan_rows(&assignment.slices, &[&schema.key, name], &mut |batch| {
            check_source_values(&batch, name)
        })?;
    }
    let source = Vec::from_iter(assignment.slices.iter().map(|it| it.fragment.clone()));
    let (mut deleted, mut texts) = (RowSet::default(), BTreeSet::new());
    visit_deletes(files, &parameters.delete_files, &mut |deletes| {
        for filter in &deletes.widenable_filters {
            check_filter_meaning(filter, schema)?;
        }
        texts.extend(deletes.filters);
        Ok(())
    })?;
    for filter in unite_filters(&Vec::from_iter(texts), schema) {
        let matches = select_rows(&filter?, schema, &source, &[], files, &reader)?;
        deleted.add_rows(RowSet(matches.into_fragments()));
    }
    deleted.0.retain(|_, offsets| !offsets.is_empty());
    Ok(TaskOutput {
        metadata: codec::encode(&deleted),
        rows: source.iter().map(|it| it.compute_live_checksum()).sum(),
        ..TaskOutput::default()
    })
}
