//! Generates and reads the rows of fragments.

pub mod damage;

use std::sync::Arc;

use arrow_array::builder::{ListBuilder, StringViewBuilder};
use arrow_array::*;
use arrow_buffer::NullBuffer;
use arrow_schema::{DataType, Field};
use arrow_select::concat::concat;
use rand::prelude::*;
use stagedex_core::*;
use stagedex_index::RowSource;

pub fn generate_rows(
    rng: &mut StdRng,
    row_count: usize,
    dimension: i32,
    null_rate: f64,
) -> RecordBatch {
    let mut draw_values = || -> Vec<Option<u32>> {
        (0..row_count)
            .map(|_| (!rng.random_bool(null_rate)).then(|| rng.random()))
            .collect()
    };
    let create_text = |value: u32| match value % 1000 {
        0 => "long ".repeat(5000),
        1..500 => "é表x".repeat(value as usize % 7),
        _ => format!("{value} ").repeat(value as usize % 40),
    };
    let elements = (0..row_count * dimension as usize).map(|index| index as f32);
    let vectors = FixedSizeListArray::new(
        Field::new_list_field(DataType::Float32, false).into(),
        dimension,
        Arc::new(Float32Array::from_iter_values(elements)),
        Some(NullBuffer::from_iter(
            draw_values().iter().map(Option::is_some),
        )),
    );
    let mut tags = ListBuilder::new(StringViewBuilder::new());
    tags.extend(
        draw_values()
            .into_iter()
            .map(|v| v.map(|v| (0..v % 3).map(|n| Some(n.to_string())))),
    );
    let times =
        TimestampSecondArray::from_iter(draw_values().into_iter().map(|v| v.map(i64::from)));
    let columns: [(&str, ArrayRef); 7] = [
        (
            "id",
            Arc::new(Int64Array::from_iter_values(-5..row_count as i64 - 5)),
        ),
        (
            "flag",
            Arc::new(BooleanArray::from_iter(
                draw_values().into_iter().map(|v| v.map(|v| v % 2 == 0)),
            )),
        ),
        (
            "text",
            Arc::new(StringViewArray::from_iter(
                draw_values().into_iter().map(|v| v.map(create_text)),
            )),
        ),
        ("tags", Arc::new(tags.finish())),
        ("vector", Arc::new(vectors)),
        ("count", Arc::new(UInt32Array::from(draw_values()))),
        ("time", Arc::new(times.with_timezone("UTC"))),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
        .unwrap()
}

pub fn collect_rows(
    source: &dyn RowSource,
    slices: &[FragmentSlice],
    columns: &[&str],
) -> Result<(Vec<RowAddress>, Vec<ArrayRef>)> {
    let mut batches = Vec::new();
    source.scan_rows(slices, columns, &mut |batch| {
        batch
            .columns
            .iter()
            .for_each(|array| array.to_data().validate_full().unwrap());
        batches.extend((!batch.addresses.is_empty()).then_some(batch));
        Ok(())
    })?;
    let concat_column = |index: usize| {
        concat(
            &batches
                .iter()
                .map(|batch| &*batch.columns[index])
                .collect::<Vec<_>>(),
        )
        .ok()
    };
    let addresses = batches
        .iter()
        .flat_map(|batch| batch.addresses.clone())
        .collect();
    Ok((
        addresses,
        (0..columns.len()).filter_map(concat_column).collect(),
    ))
}
