//! Fragments whose columns are stored in another type or format than the reader's.

use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field};
use serde_json::{Value, json};
use stagedex_core::{
    ColumnType, Fragment, MemoryFiles, Result, RowAddress, Schema, VectorElementType,
};
use stagedex_rows::{
    FragmentCache, Input, InputFormat, RowReader, convert_to_json, create_memory_fragment,
};

fn read_column(
    files: &MemoryFiles,
    fragment: &Fragment,
    schema: &Schema,
    name: &str,
) -> Result<ArrayRef> {
    let reader = RowReader::new(Arc::new(schema.clone()), files, FragmentCache::new(1 << 20));
    let addresses: Vec<_> = (0..fragment.row_count)
        .map(|row| RowAddress::new(fragment.id, row))
        .collect();
    Ok(reader
        .take_rows(&[fragment.clone().into()], &addresses, &[name])?
        .remove(0))
}

fn store_json(files: &MemoryFiles, id: u32, row: Value) -> (Schema, Fragment) {
    let input = Input::from_bytes("input", InputFormat::JsonLines, row.to_string().into());
    let schema = input.infer_schema("id").unwrap().unwrap();
    let part = &input.split_parts(1).unwrap()[0];
    let rows = input
        .read_part(part, &schema)
        .unwrap()
        .next()
        .unwrap()
        .unwrap();
    let fragment = create_memory_fragment(files, id, &schema, &rows).unwrap();
    (schema, fragment)
}

#[test]
fn a_fragment_is_read_in_a_later_schema_but_never_narrowed() {
    let files = MemoryFiles::default();
    let (old_schema, old) = store_json(&files, 0, json!({"id": 1, "price": -80, "sizes": [1]}));
    let row = json!({"id": 2, "price": 0.5, "sizes": [0.5], "title": "a", "vector": [1]});
    let (new_schema, new) = store_json(&files, 1, row);
    let expected = json!({"price": -80.0, "sizes": [1.0], "title": null, "vector": null});
    for (name, value) in expected.as_object().unwrap() {
        let column = read_column(&files, &old, &new_schema, name).unwrap();
        assert_eq!(convert_to_json(&column).unwrap()[0], *value);
    }
    for name in ["price", "sizes"] {
        assert!(read_column(&files, &new, &old_schema, name).is_err());
    }
}

#[test]
fn a_float16_column_takes_half_the_bytes_unless_that_would_round_a_value() {
    let vector_type = ColumnType::Vector {
        dimension: 333,
        element_type: VectorElementType::Float16,
    };
    let schema = Schema::new("id").with_columns([
        ("id", ColumnType::Arrow("Int64".into())),
        ("vector", vector_type),
    ]);
    let sizes = [0.5, 0.1].map(|last_element| {
        let elements = (1..2000 * 333).map(|index| (index % 1999) as f32 / -8.0);
        let vectors: ArrayRef = Arc::new(FixedSizeListArray::new(
            Field::new_list_field(DataType::Float32, false).into(),
            333,
            Arc::new(Float32Array::from_iter_values(
                elements.chain([last_element]),
            )),
            Some((0..2000).map(|row| row % 7 != 0).collect()),
        ));
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..2000));
        let rows = RecordBatch::try_from_iter([("id", ids), ("vector", vectors.clone())]).unwrap();
        let files = MemoryFiles::default();
        let fragment = create_memory_fragment(&files, 0, &schema, &rows).unwrap();
        assert!(read_column(&files, &fragment, &schema, "vector") == Ok(vectors));
        fragment.file.size_bytes
    });
    assert!(sizes[0] < sizes[1] * 51 / 100, "{sizes:?}");
}
