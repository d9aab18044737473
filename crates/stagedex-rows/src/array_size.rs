//! The logical size of Arrow arrays: what their rows occupy once nothing is shared between them.

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_buffer::ArrowNativeType;
use arrow_schema::DataType;

/// The cost of the length or offset of one variable-length value.
const LENGTH_BYTES: u64 = 4;

/// Returns the bytes that the rows of `array` need. Unlike Arrow's buffer sizes, it excludes rows
/// outside a slice and counts a dictionary entry or a viewed string once for each use.
pub fn measure_array(array: &dyn Array) -> u64 {
    let row_count = array.len() as u64;
    let add_lengths = |bytes: u64| bytes.saturating_add(row_count.saturating_mul(LENGTH_BYTES));
    match array.data_type() {
        DataType::Utf8 => add_lengths(count_items(array.as_string::<i32>().offsets())),
        DataType::LargeUtf8 => add_lengths(count_items(array.as_string::<i64>().offsets())),
        DataType::Binary => add_lengths(count_items(array.as_binary::<i32>().offsets())),
        DataType::LargeBinary => add_lengths(count_items(array.as_binary::<i64>().offsets())),
        DataType::Utf8View => add_lengths(array.as_string_view().lengths().map(u64::from).sum()),
        DataType::BinaryView => add_lengths(array.as_binary_view().lengths().map(u64::from).sum()),
        DataType::FixedSizeBinary(width) => row_count.saturating_mul(*width as u64),
        DataType::FixedSizeList(..) => measure_array(array.as_fixed_size_list().values()),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            add_lengths(measure_items(list.values(), list.offsets()))
        }
        DataType::LargeList(_) => {
            let list = array.as_list::<i64>();
            add_lengths(measure_items(list.values(), list.offsets()))
        }
        DataType::Map(..) => {
            let map = array.as_map();
            add_lengths(measure_items(map.entries(), map.offsets()))
        }
        DataType::Struct(_) => {
            let children = array.as_struct().columns().iter();
            children.fold(row_count, |sum, child| {
                sum.saturating_add(measure_array(child))
            })
        }
        DataType::Dictionary(..) => {
            let dictionary = array.as_any_dictionary();
            if dictionary.values().is_empty() {
                return add_lengths(0);
            }
            let keys = dictionary.normalized_keys().into_iter();
            keys.map(|key| measure_array(&dictionary.values().slice(key, 1)))
                .sum()
        }
        other => row_count.saturating_mul(other.primitive_width().map_or(1, |width| width as u64)),
    }
}

/// Returns the result of [`measure_array`] for one null of `data_type`, which is canonical.
pub(crate) fn measure_null(data_type: &DataType) -> u64 {
    match data_type {
        DataType::Struct(fields) => {
            let sizes = fields.iter().map(|field| measure_null(field.data_type()));
            1 + sizes.sum::<u64>()
        }
        DataType::FixedSizeList(item, length) => *length as u64 * measure_null(item.data_type()),
        DataType::FixedSizeBinary(width) => *width as u64,
        DataType::Boolean => 1,
        other => other
            .primitive_width()
            .map_or(LENGTH_BYTES, |width| width as u64),
    }
}

fn count_items<O: ArrowNativeType>(offsets: &[O]) -> u64 {
    (offsets[offsets.len() - 1].as_usize() - offsets[0].as_usize()) as u64
}

fn measure_items<O: ArrowNativeType>(items: &dyn Array, offsets: &[O]) -> u64 {
    measure_array(&items.slice(offsets[0].as_usize(), count_items(offsets) as usize))
}
