//! A table's columns, independent of how an input file spelled their types.

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The limit on the top-level columns of a table.
pub const MAX_COLUMN_COUNT: usize = 1024;
/// Each leaf is a Parquet column, for which the encoder of every fragment holds buffers.
pub const MAX_LEAF_COUNT: usize = 16_384;

/// The type in which fragments store the elements of a vector column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VectorElementType {
    #[default]
    Float32,
    Float16,
}

/// A column's type, and the one Arrow type in which its values are read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    /// `Utf8View`.
    Text,
    /// `FixedSizeList` of `dimension` finite `Float32` values. The list may be null.
    Vector {
        dimension: u32,
        element_type: VectorElementType,
    },
    /// Any other type, in the notation of `arrow_schema::DataType`'s `Display`, such as `Int64`.
    Arrow(String),
}

impl ColumnType {
    /// Returns the type of a vector column that is stored as `Float32`.
    pub const fn new_vector(dimension: u32) -> Self {
        Self::Vector {
            dimension,
            element_type: VectorElementType::Float32,
        }
    }

    /// Each field of a struct after its first adds a leaf, and is spelled `, "name":`.
    fn count_leaves(&self) -> usize {
        let Self::Arrow(notation) = self else {
            return 1;
        };
        // Without escapes, every other quotation mark ends a field's name or a time zone.
        let notation = notation.replace(r"\\", "").replace(r#"\""#, "");
        let unquoted = Vec::from_iter(notation.split('"').step_by(2));
        let is_later_field = |pair: &&[&str]| pair[0].ends_with(", ") && pair[1].starts_with(':');
        1 + unquoted.windows(2).filter(is_later_field).count()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    /// Unique within a table, and never reused.
    pub id: u32,
    pub name: String,
    pub column_type: ColumnType,
    /// Whether the type was inferred from untyped values, so that a later append may widen it.
    pub can_widen: bool,
    /// Whether the column was added to an existing schema, so that an append may omit it.
    #[serde(default)]
    pub is_optional: bool,
    #[serde(default)]
    pub widening_limits: WideningLimits,
    /// Whether the type was inferred from the names of partition directories.
    #[serde(default)]
    pub is_inferred_partition: bool,
}

/// Values that a column has held while it could widen, and that exclude some wider types.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WideningLimits {
    /// A date such as `2024-01-31`, or an empty string. Both fit text and times, where the latter is null.
    pub has_date_text: bool,
    /// A list without elements, or only with null ones.
    pub has_empty_list: bool,
    /// A time that 64 bits of nanoseconds cannot hold, such as `9999-12-31`.
    pub exceeds_nanosecond_range: bool,
    /// Whether `has_date_text` is set for empty strings alone.
    #[serde(default)]
    pub has_only_empty_text: bool,
    /// Whether those all were `""` in CSV, which is null in a column of any type but text.
    #[serde(default)]
    pub has_only_empty_fields: bool,
}

impl WideningLimits {
    /// Whether the column may have held a date as text.
    pub fn has_dates(self) -> bool {
        self.has_date_text && !self.has_only_empty_text
    }

    /// Whether the column has held text that only `string` and times can hold.
    pub fn requires_text_or_time(self) -> bool {
        self.has_date_text && !self.has_only_empty_fields
    }

    /// Adds the values that `other` stands for.
    pub fn merge_limits(&mut self, other: Self) {
        let has_dates = self.has_dates() || other.has_dates();
        let requires_text_or_time = self.requires_text_or_time() || other.requires_text_or_time();
        self.has_date_text |= other.has_date_text;
        self.has_empty_list |= other.has_empty_list;
        self.exceeds_nanosecond_range |= other.exceeds_nanosecond_range;
        self.has_only_empty_text = self.has_date_text && !has_dates;
        self.has_only_empty_fields = self.has_date_text && !requires_text_or_time;
    }
}

/// Whether fragments and indexes of the time type `narrow` can be read as `wide`.
fn is_time_widening(narrow: &str, wide: &str) -> bool {
    let wide_as_microseconds = wide.replacen("Timestamp(ns", "Timestamp(µs", 1);
    if narrow == "Date32" {
        return ["Timestamp(µs)", r#"Timestamp(µs, "UTC")"#].contains(&&*wide_as_microseconds);
    }
    narrow.starts_with("Timestamp") && narrow == wide_as_microseconds
}

impl Column {
    /// Whether the column has held only values that fit several types: nulls, empty lists, empty
    /// strings and dates. It is read as text, or as lists of text, until other values decide.
    pub fn is_untyped(&self) -> bool {
        self.can_widen
            && match &self.column_type {
                ColumnType::Arrow(name) => name == "List(Utf8View)",
                other => *other == ColumnType::Text,
            }
    }

    /// Whether the column has held only nulls and the `""` of CSV.
    pub fn takes_any_type(&self) -> bool {
        let limits = self.widening_limits;
        self.is_untyped() && !limits.requires_text_or_time() && !limits.has_empty_list
    }

    /// Whether `widening_limits` allow a change to `column_type`.
    pub fn allows_type(&self, column_type: &ColumnType) -> bool {
        let limits = self.widening_limits;
        let name = match column_type {
            ColumnType::Text => return !limits.has_empty_list,
            ColumnType::Vector { .. } => {
                return !(limits.requires_text_or_time()
                    || limits.has_empty_list
                    || limits.exceeds_nanosecond_range);
            }
            ColumnType::Arrow(name) => name,
        };
        (!limits.requires_text_or_time() || name == "Date32" || is_time_widening("Date32", name))
            && (!limits.has_empty_list || name.starts_with("List("))
            && !(limits.exceeds_nanosecond_range && name.starts_with("Timestamp(ns"))
    }

    /// Whether an index that was built for `earlier` serves this column: it is the same column, and
    /// its type is unchanged or wider.
    pub fn can_use_index_of(&self, earlier: &Self) -> bool {
        let is_wider = || {
            let merged = earlier.merge_column(self);
            merged.is_some_and(|merged| merged.column_type == self.column_type)
        };
        self.id == earlier.id && (self.column_type == earlier.column_type || is_wider())
    }

    /// Returns this column with a type that also holds the values of `other`, if there is one.
    pub fn merge_column(&self, other: &Self) -> Option<Self> {
        let mut merged = self.clone();
        if self.is_untyped() && !(other.is_untyped() && other.column_type == ColumnType::Text) {
            merged.column_type = other.column_type.clone();
        } else if !other.is_untyped() {
            merged.column_type = self.merge_type(other)?;
        }
        merged.can_widen &= other.can_widen;
        merged.widening_limits.merge_limits(other.widening_limits);
        merged.allows_type(&merged.column_type).then_some(merged)
    }

    /// Returns the type that holds the values of both columns exactly, if there is one.
    fn merge_type(&self, other: &Self) -> Option<ColumnType> {
        use ColumnType::{Arrow, Vector};
        match (&self.column_type, &other.column_type) {
            (left, right) if left == right => Some(left.clone()),
            (
                Vector {
                    dimension: left, ..
                },
                Vector {
                    dimension: right, ..
                },
            ) => (left == right).then(|| self.column_type.clone()),
            (Arrow(left), Arrow(right)) if self.can_widen && is_time_widening(left, right) => {
                Some(other.column_type.clone())
            }
            (Arrow(left), Arrow(right)) if other.can_widen && is_time_widening(right, left) => {
                Some(self.column_type.clone())
            }
            (Arrow(left), Arrow(right)) => {
                // The notations may differ only in leaves. A field's name is quoted, so it never
                // equals the name of a type.
                let [left, right] = [left, right].map(|text| text.split_inclusive(['(', ' ']));
                let tokens = left.zip(right).map(|(left, right)| {
                    let widens_to = |narrow: &str, wide: &str| {
                        narrow.trim_end_matches([')', ',', ' ']) == "Int64"
                            && narrow.replacen("Int64", "Float64", 1) == wide
                    };
                    if left == right || (other.can_widen && widens_to(right, left)) {
                        return Some(left);
                    }
                    (self.can_widen && widens_to(left, right)).then_some(right)
                });
                tokens.collect::<Option<_>>().map(Arrow)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema {
    /// The name of the key column.
    pub key: String,
    /// Empty until the first append fixes the schema.
    pub columns: Vec<Column>,
    pub next_column_id: u32,
}

impl Schema {
    /// Returns a schema without columns.
    pub fn new(key: impl Into<String>) -> Self {
        Self {
            key: key.into(),
            columns: Vec::new(),
            next_column_id: 0,
        }
    }

    /// Calls [`Self::add_column`] for each name and type in `columns`.
    #[must_use]
    pub fn with_columns<Name: Into<String>>(
        mut self,
        columns: impl IntoIterator<Item = (Name, ColumnType)>,
    ) -> Self {
        for (name, column_type) in columns {
            self.add_column(name, column_type);
        }
        self
    }

    /// Appends a column with the next id.
    pub fn add_column(&mut self, name: impl Into<String>, column_type: ColumnType) {
        self.columns.push(Column {
            id: self.next_column_id,
            name: name.into(),
            column_type,
            can_widen: false,
            is_optional: false,
            widening_limits: WideningLimits::default(),
            is_inferred_partition: false,
        });
        self.next_column_id += 1;
    }

    /// Appends the optional columns of `other` whose name and id this schema lacks.
    pub fn add_optional_columns(&mut self, other: &Self) {
        for column in other.columns.iter().filter(|column| column.is_optional) {
            let is_distinct = |own: &Column| own.name != column.name && own.id != column.id;
            if self.columns.iter().all(is_distinct) {
                self.columns.push(column.clone());
                self.next_column_id = self.next_column_id.max(column.id + 1);
            }
        }
    }

    /// Returns this schema with types that also hold rows written in `other`. It keeps its columns,
    /// which are matched by name.
    pub fn merge_types(&self, other: &Self) -> Result<Self> {
        let mut merged = self.clone();
        for column in &mut merged.columns {
            if let Some(other) = other.columns.iter().find(|other| other.name == column.name) {
                *column = column.merge_column(other).ok_or_else(|| {
                    Error::invalid_input(format!(
                        "the rows do not have the table's schema: column {:?} has type {:?}, \
                         expected {:?}; declare the column's type when you create the table",
                        column.name, other.column_type, column.column_type
                    ))
                })?;
            }
        }
        Ok(merged)
    }

    /// Returns the number of Parquet columns, which [`MAX_LEAF_COUNT`] limits.
    pub fn count_leaves(&self) -> usize {
        let types = self.columns.iter().map(|column| &column.column_type);
        types.map(ColumnType::count_leaves).sum()
    }

    /// Iterates over the columns whose id another column has too.
    pub fn iterate_ambiguous_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(|column| {
            let owners = self.columns.iter().filter(|other| other.id == column.id);
            owners.count() > 1
        })
    }

    /// Returns the index and definition of the column `name`.
    pub fn find_column(&self, name: &str) -> Result<(usize, &Column)> {
        let mut columns = self.columns.iter().enumerate();
        let found = columns.find(|(_, column)| column.name == name);
        found.ok_or_else(|| {
            let names: Vec<_> = self.columns.iter().map(|column| &column.name).collect();
            Error::invalid_input(format!(
                "column {name:?} does not exist; the columns are {names:?}"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_schema(type_name: &str, can_widen: bool) -> Schema {
        let mut schema =
            Schema::new("id").with_columns([("a", ColumnType::Arrow(type_name.into()))]);
        schema.columns[0].can_widen = can_widen;
        schema
    }

    #[test]
    fn concurrent_widenings_merge_in_either_order() {
        let left = create_schema(r#"Struct("h": Int64, "w": List(Float64))"#, true);
        let right = create_schema(r#"Struct("h": Float64, "w": List(Int64))"#, true);
        let expected = create_schema(r#"Struct("h": Float64, "w": List(Float64))"#, true);
        assert_eq!(left.merge_types(&right), Ok(expected.clone()));
        assert_eq!(right.merge_types(&left), Ok(expected));
    }

    #[test]
    fn untyped_and_time_columns_merge_within_their_limits() {
        let mut untyped = create_schema("", true);
        untyped.columns[0].column_type = ColumnType::Text;
        let [integer, date, microseconds, nanoseconds] =
            ["Int64", "Date32", "Timestamp(µs)", "Timestamp(ns)"]
                .map(|name| create_schema(name, true));
        let ascending = [&untyped, &date, &microseconds, &nanoseconds];
        for (index, narrow) in ascending.iter().enumerate() {
            for &wide in &ascending[index..] {
                assert_eq!(narrow.merge_types(wide).as_ref(), Ok(wide));
                assert_eq!(wide.merge_types(narrow).as_ref(), Ok(wide));
            }
        }
        let (mut date_text, mut distant_date) = (untyped, date.clone());
        date_text.columns[0].widening_limits.has_date_text = true;
        distant_date.columns[0]
            .widening_limits
            .exceeds_nanosecond_range = true;
        for (left, right) in [
            (&date_text, &integer),
            (&date, &integer),
            (
                &distant_date.merge_types(&microseconds).unwrap(),
                &nanoseconds,
            ),
            (&create_schema("Date32", false), &microseconds),
        ] {
            assert!(left.merge_types(right).is_err() && right.merge_types(left).is_err());
        }
    }

    #[test]
    fn a_large_integer_and_a_fraction_exclude_each_other() {
        let (small, large) = (create_schema("Int64", true), create_schema("Int64", false));
        assert_eq!(small.merge_types(&large), Ok(large.clone()));
        let fraction = create_schema("Float64", true);
        assert!(large.merge_types(&fraction).is_err() && fraction.merge_types(&large).is_err());
        assert!(
            small
                .merge_types(&create_schema("List(Int64)", true))
                .is_err()
        );
    }
}
