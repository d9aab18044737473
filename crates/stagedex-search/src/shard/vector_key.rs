//! Reads the vector of the row that `vector_key` names.

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use arrow_schema::DataType;
use stagedex_core::{Error, Result};
use stagedex_index::SearchContext;

use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use crate::vector_key::{StoredVector, VectorLookup};

/// Two rows prove that the key is repeated.
const MAX_ROW_COUNT: usize = 2;

pub(super) fn read_vectors<'a>(
    context: &'a TaskContext<'a>,
    lookup: &'a VectorLookup,
) -> Result<Vec<StoredVector>> {
    let (step, filter, mut vectors) = (context.start_step(), &lookup.filter, Vec::new());
    for &shard_index in context.shard_indexes {
        let shard = ShardSelection::new(context, shard_index, Some(filter), filter, &[])?;
        for &address in shard.get_listed_rows()?.iter().take(MAX_ROW_COUNT) {
            let (fragments, reader) = (
                shard.view.fragments.fragments(),
                context.point_rows.create_reader(),
            );
            let array = reader
                .take_rows(fragments, &[address], &[&lookup.column])?
                .remove(0);
            let elements =
                arrow_cast::cast(&array.as_fixed_size_list().value(0), &DataType::Float32)
                    .map_err(Error::internal)?;
            let elements = elements.as_primitive::<Float32Type>().values();
            vectors.push((address, array.is_valid(0).then(|| elements.to_vec())));
        }
    }
    context.cache.check_cancellation()?;
    context.finish_step(step, "vector_key", || StepCounts::from_rows(vectors.len()));
    Ok(vectors)
}
