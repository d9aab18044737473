//! Column types that a user declares instead of leaving them to inference.

use arrow_schema::{DataType, Field, Fields};
use stagedex_core::{ColumnType, Error, Result, Schema, VectorElementType};

use super::embeddings::create_vector_type;
use super::schema_checks::{check_name_lengths, check_unique_names, create_schema};
use super::schema_inference::create_column_type;
use crate::column_type::MAX_NESTING_DEPTH;

/// Returns the type of the column `name`. `type_name` is `string`, `vector` with a `dimension`,
/// `vector[DIMENSION]`, or an Arrow type such as `List(Float64)`.
pub fn parse_column_type(
    name: &str,
    type_name: &str,
    dimension: Option<u32>,
) -> Result<ColumnType> {
    let refuse = |cause: &str| Error::invalid_input(format!("column {name:?}: {cause}"));
    let suffix = type_name
        .strip_prefix("vector[")
        .filter(|_| dimension.is_none());
    if let Some(dimension) = suffix.and_then(|text| text.strip_suffix(']')?.parse().ok()) {
        return parse_column_type(name, "vector", Some(dimension));
    }
    match (type_name, dimension) {
        ("vector", Some(dimension)) => {
            create_vector_type(dimension as usize, VectorElementType::Float32)
                .map_err(|error| refuse(&error.message))
        }
        ("vector", None) => Err(refuse("type vector needs a dimension")),
        (_, Some(_)) => Err(refuse("only type vector has a dimension")),
        ("string", None) => Ok(ColumnType::Text),
        _ => {
            let data_type = parse_arrow_type(type_name).ok_or_else(|| {
                refuse(&format!(
                    "type \"{type_name:.100}\" is not string, vector, or an Arrow type such as \
                     Int64, Float64, Boolean, Date32, Timestamp(us, \"UTC\") or List(Float64)"
                ))
            })?;
            create_column_type(name, &data_type)
        }
    }
}

/// The parser recurses, so the depth of parentheses is checked first. Quoted names are skipped.
fn parse_arrow_type(type_name: &str) -> Option<DataType> {
    let (mut depth, mut open_quote) = (0usize, None);
    let mut characters = type_name.chars();
    while let Some(character) = characters.next() {
        match (character, open_quote) {
            ('\\', Some(_)) => _ = characters.next(),
            (_, Some(quote)) if character == quote => open_quote = None,
            ('"' | '\'', None) => open_quote = Some(character),
            ('(', None) => depth += 1,
            (')', None) => depth = depth.checked_sub(1)?,
            _ => {}
        }
        // A map takes two levels, and a leaf may take one.
        if depth > 2 * MAX_NESTING_DEPTH + 1 {
            return None;
        }
    }
    type_name.parse().ok()
}

/// Returns the schema of a table with the key column `key`. Without `columns`, it has none yet.
pub fn declare_schema(key: &str, columns: Vec<(String, ColumnType)>) -> Result<Schema> {
    check_name_lengths(key, &DataType::Null)?;
    if columns.is_empty() {
        return Ok(Schema::new(key));
    }
    let names = columns
        .iter()
        .map(|(name, _)| Field::new(name, DataType::Null, true));
    check_unique_names(&names.collect::<Fields>())?;
    create_schema(columns, key)
}
