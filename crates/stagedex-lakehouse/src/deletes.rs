//! Reduces the deletes of one data file, of any kind, to the positions of its deleted rows.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_row::{RowConverter, Rows, SortField};
use arrow_schema::DataType;
use delta_kernel::scan::state::DvInfo;
use roaring::RoaringTreemap;
use stagedex_core::{Error, Result};
use stagedex_rows::{Input, InputPart, MappedField, MappedType, TableView};

use crate::delta::{encode_root, get_vector};
use crate::delta_engine::DeltaEngine;
use crate::memory::HeldMemory;
use crate::partition_values::apply_partition_values;
use crate::snapshot::{Deletes, TableFile, TableLayout};
use crate::store::{TableStore, catch_panic};

/// The field ids that Iceberg reserves for a file of position deletes.
pub(crate) const PATH_FIELD_ID: i32 = i32::MAX - 101;
const POSITION_FIELD_ID: i32 = i32::MAX - 102;
/// Deleted values beyond this memory take another pass over the data file's compared columns.
const MAX_VALUE_SET_BYTES: u64 = 64 << 20;
/// What a set needs for a value besides its bytes.
const SET_ENTRY_BYTES: u64 = 64;
/// The memory of a decoded deletion vector, for each byte of one that has only the smallest containers.
const VECTOR_EXPANSION: u64 = 16;
/// A bitmap has a tree node for each 2^32 positions, which its serialized size does not show.
const MAX_POSITION: u64 = u32::MAX as u64;

/// Returns how the table sees `file`, whose content is `input`. With `part`, the view is valid only for
/// the rows of that part. Also returns the memory of the view.
pub fn create_view(
    store: &Arc<dyn TableStore>,
    layout: &TableLayout,
    file: &TableFile,
    input: &Input,
    part: Option<&InputPart>,
) -> Result<(TableView, HeldMemory)> {
    let mut columns = apply_partition_values(layout, file);
    let mut deleted_positions = RoaringTreemap::new();
    let mut memory = HeldMemory::new(store);
    let mut value_files = BTreeMap::<_, Vec<_>>::new();
    for deletes in &file.deletes {
        match deletes {
            Deletes::Vector(vector) => {
                let positions = read_vector(store, layout, vector);
                let context = format!("the deletion vector of {}", file.url);
                deleted_positions |= positions.map_err(|error| error.with_context(context))?;
                hold_positions(&deleted_positions, &mut memory)?;
            }
            Deletes::Positions {
                url,
                size_bytes,
                data_path,
            } => {
                let deletes = store.open_parquet(url, *size_bytes)?;
                add_positions(&deletes, data_path, &mut deleted_positions, &mut memory)?;
            }
            Deletes::Values {
                url,
                size_bytes,
                field_indexes,
            } => value_files
                .entry(field_indexes)
                .or_default()
                .push((url, *size_bytes)),
        }
    }
    for (indexes, files) in value_files {
        let mut matcher = ValueMatcher {
            data: select_columns(input, indexes.iter().map(|&index| columns[index].clone())),
            part,
            values: HashSet::new(),
            value_bytes: 0,
        };
        let compared = indexes.iter().map(|&index| MappedField {
            is_required: true,
            ..layout.fields[index].clone()
        });
        for (url, size_bytes) in files {
            let deletes = select_columns(&store.open_parquet(url, size_bytes)?, compared.clone());
            for rows in deletes.read_raw_rows(None)? {
                matcher.add_values(&rows?)?;
                store.require_memory(matcher.value_bytes)?;
                if matcher.value_bytes > MAX_VALUE_SET_BYTES {
                    matcher.flush_matches(&mut deleted_positions)?;
                }
            }
        }
        matcher.flush_matches(&mut deleted_positions)?;
    }
    columns.truncate(layout.column_count);
    hold_positions(&deleted_positions, &mut memory)?;
    let view = TableView {
        columns,
        deleted_positions,
    };
    Ok((view, memory))
}

fn hold_positions(positions: &RoaringTreemap, memory: &mut HeldMemory) -> Result<()> {
    // The array of a container doubles as it grows.
    memory.resize(2 * positions.serialized_size() as u64)
}

fn read_vector(
    store: &Arc<dyn TableStore>,
    layout: &TableLayout,
    info: &DvInfo,
) -> Result<RoaringTreemap> {
    let vector = get_vector(info)?.ok_or_else(|| Error::internal("it has no descriptor"))?;
    let size_bytes = (vector.size_in_bytes as u64).max(vector.path_or_inline_dv.len() as u64);
    let _memory = HeldMemory::reserve(store, VECTOR_EXPANSION * size_bytes)?;
    let (engine, root) = (
        Arc::new(DeltaEngine::new(store.clone())),
        encode_root(&layout.root)?,
    );
    let positions = catch_panic(|| vector.read(engine, &root).map_err(Error::invalid_input))?;
    let (row_count, declared_count) = (positions.len(), vector.cardinality);
    if row_count != declared_count as u64 {
        let message = format!("it has {row_count} rows, but its table lists {declared_count}");
        return Err(Error::invalid_input(message));
    }
    if positions.max() > Some(MAX_POSITION) {
        return Err(report_invalid_position());
    }
    // `delta_kernel` has another release of `roaring`.
    let mut encoded = Vec::with_capacity(positions.serialized_size());
    positions
        .serialize_into(&mut encoded)
        .map_err(Error::internal)?;
    RoaringTreemap::deserialize_from(&encoded[..]).map_err(Error::invalid_input)
}

fn report_invalid_position() -> Error {
    Error::invalid_input(format!(
        "a deleted position is null, negative or greater than {MAX_POSITION}"
    ))
}

/// Returns all rows of `input`, with only `columns`.
fn select_columns(input: &Input, columns: impl IntoIterator<Item = MappedField>) -> Input {
    input.with_view(TableView {
        columns: columns.into_iter().collect(),
        deleted_positions: RoaringTreemap::new(),
    })
}

fn add_positions(
    deletes: &Input,
    data_path: &str,
    positions: &mut RoaringTreemap,
    memory: &mut HeldMemory,
) -> Result<()> {
    let fields = [
        ("file_path", PATH_FIELD_ID, DataType::Utf8View),
        ("pos", POSITION_FIELD_ID, DataType::Int64),
    ];
    let fields = fields.map(|(name, id, data_type)| MappedField {
        name: name.into(),
        id: Some(id),
        file_names: vec![name.into()],
        mapped_type: MappedType::Leaf(data_type.to_string()),
        is_required: true,
        default: None,
    });
    for rows in select_columns(deletes, fields).read_raw_rows(None)? {
        let rows = rows?;
        let paths = rows.column(0).as_string_view().iter();
        for (path, position) in paths.zip(rows.column(1).as_primitive::<Int64Type>()) {
            if path == Some(data_path) {
                let position = position.and_then(|position| position.try_into().ok());
                let position = position.filter(|position| *position <= MAX_POSITION);
                positions.insert(position.ok_or_else(report_invalid_position)?);
            }
        }
        hold_positions(positions, memory)?;
    }
    Ok(())
}

/// Finds the rows of a data file that equal deleted values. A null equals a null.
struct ValueMatcher<'a> {
    /// The compared columns.
    data: Input,
    part: Option<&'a InputPart>,
    values: HashSet<Box<[u8]>>,
    value_bytes: u64,
}

/// Rows of the same types are equal if their encodings are.
fn encode_rows(rows: &RecordBatch) -> Result<Rows> {
    let types = rows.columns().iter().map(|it| it.data_type().clone());
    RowConverter::new(types.map(SortField::new).collect())
        .and_then(|converter| converter.convert_columns(rows.columns()))
        .map_err(Error::invalid_input)
}

impl ValueMatcher<'_> {
    fn add_values(&mut self, rows: &RecordBatch) -> Result<()> {
        for row in &encode_rows(rows)? {
            if self.values.insert(row.data().into()) {
                self.value_bytes += row.data().len() as u64 + SET_ENTRY_BYTES;
            }
        }
        Ok(())
    }

    /// Adds the rows that match to `positions`, and forgets the values.
    fn flush_matches(&mut self, positions: &mut RoaringTreemap) -> Result<()> {
        let values = std::mem::take(&mut self.values);
        self.value_bytes = 0;
        if values.is_empty() {
            return Ok(());
        }
        let mut position = self.part.map_or(0, InputPart::first_row);
        for rows in self.data.read_raw_rows(self.part)? {
            for row in &encode_rows(&rows?)? {
                if values.contains(row.data()) {
                    positions.insert(position);
                }
                position += 1;
            }
        }
        Ok(())
    }
}
