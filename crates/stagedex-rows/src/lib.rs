//! Input decoding and validation, and Parquet fragments.
//!
//! Rows enter as an [`Input`], leave it as record batches of the table's canonical types, become
//! fragments in a [`FragmentEncoder`], and are read back by a [`RowReader`]. All of it blocks.

mod array_size;
mod column_type;
mod commits;
mod fragment;
mod input;
mod json_output;
mod leaves;
mod name_order;
mod paths;
mod stored_dates;

pub use array_size::measure_array;
pub use column_type::{create_arrow_schema, format_column_type, replace_view_types};
pub use commits::{FileTree, is_listed_path, list_parent_markers, select_committed_files};
pub use fragment::{
    EncodedFragment, EncoderOptions, FragmentCache, FragmentEncoder, FragmentFooter,
    FragmentMetadata, MAX_ORDINARY_WINDOW_BYTES, RowReader, create_memory_fragment,
};
pub use input::{
    Constant, DecoderDemand, ExampleRow, FieldPath, Input, InputFormat, InputPart, InputReader,
    InputSpool, MappedField, MappedType, Omissions, PartialRows, PartitionTypes, TableView,
    check_row_size, declare_schema, find_field_values, join_input_path, limit_decoder_memory,
    parse_column_type,
};
pub use json_output::{JsonColumn, convert_to_json, count_escaped_bytes};
pub use name_order::{create_sort_keys, is_order_unambiguous, sort_by_name};
pub use stored_dates::{check_stored_dates, list_unchecked_date_columns};
