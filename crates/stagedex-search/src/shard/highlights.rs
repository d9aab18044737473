//! Finds and encodes the highlights of hits.

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef};
use serde_json::{Map, Value as Json};
use stagedex_core::Result;
use stagedex_index::SearchContext;
use stagedex_text::Highlighter;

use crate::projection::HighlightPlan;

/// Returns a JSON object for each row. `arrays` has the columns of all `plans`, in order.
pub(super) fn encode_highlights(
    plans: &[HighlightPlan],
    arrays: &[ArrayRef],
    context: &dyn SearchContext,
) -> Result<Vec<String>> {
    let (mut objects, mut arrays) = (vec![Map::new(); arrays[0].len()], arrays.iter());
    for plan in plans {
        let mut highlighter = Highlighter::new(&plan.kind, &plan.query)?;
        let mut find_ranges = |texts: &dyn Array, row: usize| {
            let text = if texts.is_null(row) {
                ""
            } else {
                texts.as_string_view().value(row)
            };
            Result::Ok(Json::from_iter(highlighter.find_ranges(text, context)?))
        };
        for (name, array) in plan.columns.iter().zip(arrays.by_ref()) {
            for (row, object) in objects.iter_mut().enumerate() {
                let ranges = match array.as_list_opt::<i32>() {
                    None => find_ranges(array, row)?,
                    Some(_) if array.is_null(row) => Json::Array(Vec::new()),
                    Some(lists) => {
                        let list = lists.value(row);
                        (0..list.len())
                            .map(|index| find_ranges(&list, index))
                            .collect::<Result<_>>()?
                    }
                };
                object.insert(name.clone(), ranges);
            }
        }
    }
    Ok(objects
        .into_iter()
        .map(|object| Json::Object(object).to_string())
        .collect())
}
