//! Infers the types of a new table's partition columns from all paths of its first append.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stagedex_core::{Column, ColumnType, Error, Result, Schema};
use stagedex_index::time_text::{DATE_LENGTH, parse_standard_instant};

use super::partition_paths::{NULL_PARTITION, parse_partitions};

/// Writers pad these to two digits, and a first append in October has no month that shows it.
const CALENDAR_FIELDS: [&str; 18] = [
    "month", "week", "day", "hour", "minute", "second", "mm", "dd", "hh", "m", "d", "h", "mo",
    "mon", "wk", "hr", "min", "sec",
];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum PartitionType {
    Int64,
    Date32,
    #[serde(rename = "string")]
    Text,
}

impl PartitionType {
    /// Returns the type from which `text` can be restored exactly, so `007` and `+7` are text.
    fn from_value(text: &str) -> Self {
        if text
            .parse::<i64>()
            .is_ok_and(|number| number.to_string() == text)
        {
            Self::Int64
        } else if text.len() == DATE_LENGTH && parse_standard_instant(text).is_some() {
            Self::Date32
        } else {
            Self::Text
        }
    }

    fn to_column_type(self) -> ColumnType {
        match self {
            Self::Int64 => ColumnType::Arrow("Int64".into()),
            Self::Date32 => ColumnType::Arrow("Date32".into()),
            Self::Text => ColumnType::Text,
        }
    }
}

/// The type of each partition that has a value other than null, by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartitionTypes(BTreeMap<String, PartitionType>);

impl PartitionTypes {
    /// Returns the types that hold the partition values of all inputs with `input_names`.
    pub fn from_input_names(input_names: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let mut types = BTreeMap::new();
        for input_name in input_names {
            let partitions = parse_partitions(input_name.as_ref());
            for partition in partitions.filter(|it| it.text != NULL_PARTITION) {
                let text = urlencoding::decode(partition.text).unwrap_or_default();
                let value_type = PartitionType::from_value(&text);
                let common_type = types.entry(partition.name.into()).or_insert(value_type);
                if *common_type != value_type {
                    *common_type = PartitionType::Text;
                }
            }
        }
        Self(types)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Sets the types of the inferred partition columns of `schema`, which no table has yet.
    pub fn apply_to_schema(&self, schema: &mut Schema) {
        for column in schema
            .columns
            .iter_mut()
            .filter(|it| it.is_inferred_partition)
        {
            column.column_type = match self.0.get(&column.name) {
                Some(PartitionType::Date32) if column.name == schema.key => ColumnType::Text,
                Some(partition_type) => partition_type.to_column_type(),
                None => continue,
            };
        }
    }
}

/// Returns the last word of `name`, which may be in snake case, kebab case or camel case.
fn get_last_word(name: &str) -> &str {
    let mut pairs = name.as_bytes().windows(2);
    let boundary =
        pairs.rposition(|pair| matches!(pair, [b'_' | b'-', _] | [b'a'..=b'z', b'A'..=b'Z']));
    &name[boundary.map_or(0, |index| index + 1)..]
}

/// Fails if `column` was inferred as integers and would not keep `text`, such as the postal code `01234`.
pub(super) fn check_inferred_integer(column: &Column, text: &str) -> Result<()> {
    let last_word = get_last_word(&column.name).to_lowercase();
    if column.is_inferred_partition
        && column.column_type == PartitionType::Int64.to_column_type()
        && PartitionType::from_value(text) != PartitionType::Int64
        && !(CALENDAR_FIELDS.contains(&&*last_word)
            && matches!(text.as_bytes(), [b'0', b'0'..=b'9']))
    {
        return Err(Error::invalid_input(format!(
            "the first append inferred Int64 for column {:?}, which cannot hold {text:?} unchanged; \
             rename the directory, or create the table with a schema that declares the column's type",
            column.name
        )));
    }
    Ok(())
}
