//! Finds and encodes the highlights of hits.

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef};
use stagedex_core::{Error, Result, memory, record_steps};
use stagedex_index::SearchContext;
use stagedex_text::Highlighter;

use crate::output::write_json;
use crate::projection::HighlightPlan;

/// The length of `,[4294967295,4294967295]`.
const MAX_RANGE_BYTES: usize = 24;

/// Returns a JSON object for each row. `arrays` has the columns of all `plans`, in order.
pub(super) fn encode_highlights(
    plans: &[HighlightPlan],
    arrays: &[ArrayRef],
    context: &dyn SearchContext,
) -> Result<Vec<String>> {
    let (mut objects, mut columns) = (vec![Vec::new(); arrays[0].len()], Vec::new());
    for plan in plans {
        columns.extend(plan.columns.iter().map(|name| (name, plan)));
    }
    let mut columns = Vec::from_iter(columns.into_iter().zip(arrays));
    columns.sort_unstable_by_key(|&((name, _), _)| name);
    for ((name, plan), array) in columns {
        let mut highlighter = Highlighter::new(&plan.kind, &plan.query)?;
        let mut write_ranges = |output: &mut Vec<u8>, texts: &dyn Array, row: usize| {
            let text = if texts.is_null(row) {
                ""
            } else {
                texts.as_string_view().value(row)
            };
            let ranges = highlighter.find_ranges(text, context)?;
            write_array(output, ranges.len(), |output, index| {
                write_json(output, &ranges[index]);
                Ok(())
            })
        };
        for (row, output) in objects.iter_mut().enumerate() {
            output.push(if output.is_empty() { b'{' } else { b',' });
            write_json(output, name);
            output.push(b':');
            match array.as_list_opt::<i32>() {
                None => write_ranges(output, array, row)?,
                Some(_) if array.is_null(row) => output.extend(b"[]"),
                Some(lists) => {
                    let list = lists.value(row);
                    write_array(output, list.len(), |output, index| {
                        write_ranges(output, &list, index)
                    })?;
                }
            }
        }
    }
    let finish_object = |mut object: Vec<u8>| {
        object.push(b'}');
        object.shrink_to_fit();
        String::from_utf8(object).map_err(Error::internal)
    };
    objects.into_iter().map(finish_object).collect()
}

/// Writes a JSON array of `length` elements. `write_element` has room for one range.
fn write_array(
    output: &mut Vec<u8>,
    length: usize,
    mut write_element: impl FnMut(&mut Vec<u8>, usize) -> Result<()>,
) -> Result<()> {
    output.push(b'[');
    for index in 0..length {
        record_steps(MAX_RANGE_BYTES)?;
        memory::try_reserve(output, 2 * MAX_RANGE_BYTES)?;
        if index > 0 {
            output.push(b',');
        }
        write_element(output, index)?;
    }
    output.push(b']');
    Ok(())
}
