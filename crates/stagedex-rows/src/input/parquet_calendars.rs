//! The footer entries with which Spark and Hive change the meaning of Parquet's dates and timestamps.
//!
//! Parquet counts days in the Gregorian calendar. A legacy writer counts those before 1582-10-15 in
//! the Julian one, and uses other zone offsets before 1900. Undoing that takes the zone rules of the
//! writer's JVM, so such values are refused. Later ones are the same in both calendars.

use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_schema::{DataType, Fields, TimeUnit};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::FileMetaData;
use stagedex_core::{Error, Result};

use crate::column_type::canonicalize_type;
use crate::leaves::{map_leaf_types, visit_leaves};

/// 1582-10-15, in days since the Unix epoch.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// 1900-01-01T00:00:00Z, in seconds since the Unix epoch.
const FIRST_UNCHANGED_SECOND: i64 = -2_208_988_800;

/// Returns the value of the footer's entry `key`. A flag has an empty one.
fn find_entry<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    let entry = metadata
        .key_value_metadata()?
        .iter()
        .rfind(|entry| entry.key == key)?;
    Some(entry.value.as_deref().unwrap_or_default())
}

/// Returns the zone from whose local times Hive converted its INT96 timestamps to UTC, unless that
/// changed nothing.
pub(super) fn find_writer_zone(metadata: &FileMetaData) -> Option<&str> {
    let zone = find_entry(metadata, "writer.time.zone")?;
    let is_utc = matches!(zone.trim_start_matches("Etc/"), "" | "Z" | "UTC" | "GMT");
    // Java spells a fixed offset `GMT+08:00`.
    (!is_utc).then(|| zone.trim_start_matches("GMT").trim_start_matches("UTC"))
}

/// `flag` is the entry by which Spark marks the legacy calendar since `first_version`.
fn has_legacy_calendar(metadata: &FileMetaData, flag: &str, first_version: [u32; 2]) -> bool {
    let has_entry = |key| find_entry(metadata, key).is_some();
    let is_earlier_spark = match find_entry(metadata, "org.apache.spark.version") {
        Some(version) => version
            .split('.')
            .map_while(|it| it.parse::<u32>().ok())
            .lt(first_version),
        None => has_entry("org.apache.spark.sql.parquet.row.metadata"),
    };
    let is_legacy_hive = find_entry(metadata, "writer.date.proleptic") == Some("false");
    has_entry(flag) || is_earlier_spark || is_legacy_hive
}

/// The name of each column that has values in the legacy calendar, and a flag for each of its leaves.
pub(super) struct LegacyColumns(Vec<(String, Vec<bool>)>);

impl LegacyColumns {
    /// `fields` are all those of the file.
    pub fn new(metadata: &FileMetaData, fields: &Fields) -> Self {
        let is_legacy = has_legacy_calendar(metadata, "org.apache.spark.legacyDateTime", [3, 0]);
        let is_legacy_int96 = has_legacy_calendar(metadata, "org.apache.spark.legacyINT96", [3, 1]);
        let (mut leaves, mut columns) = (metadata.schema_descr().columns().iter(), Vec::new());
        for field in fields.iter().filter(|_| is_legacy || is_legacy_int96) {
            let mut flags = Vec::new();
            map_leaf_types(field.data_type(), &mut |leaf| {
                let physical_type = leaves.next().map(|column| column.physical_type());
                flags.push(match canonicalize_type(leaf, &DataType::Null) {
                    _ if physical_type == Some(PhysicalType::INT96) => is_legacy_int96,
                    // Spark never converts a timestamp without a zone.
                    Ok(DataType::Date32 | DataType::Timestamp(_, Some(_))) => is_legacy,
                    _ => false,
                });
                leaf.clone()
            });
            if flags.contains(&true) {
                columns.push((field.name().clone(), flags));
            }
        }
        Self(columns)
    }

    /// Fails if a value of `rows` means another time in the legacy calendar.
    pub fn check_rows(&self, rows: &RecordBatch) -> Result<()> {
        for (name, flags) in &self.0 {
            let mut has_early_time = false;
            if let Some(array) = rows.column_by_name(name) {
                visit_leaves(array, array.data_type(), 0, &mut |index, values| {
                    has_early_time |= flags[index] && contains_early_time(values);
                });
            }
            if has_early_time {
                return Err(Error::invalid_input(format!(
                    "column {name:?}: the footer declares the legacy calendar of Spark or Hive, which \
                     shifts its dates before 1582-10-15 and timestamps before 1900; write it with \
                     spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to \
                     CORRECTED, or replace those values with null"
                )));
            }
        }
        Ok(())
    }
}

fn contains_early_time(values: &dyn arrow_array::Array) -> bool {
    let minimum = match values.data_type() {
        DataType::Timestamp(TimeUnit::Second, _) => FIRST_UNCHANGED_SECOND,
        DataType::Timestamp(TimeUnit::Millisecond, _) => FIRST_UNCHANGED_SECOND * 1000,
        DataType::Timestamp(TimeUnit::Microsecond, _) => FIRST_UNCHANGED_SECOND * 1_000_000,
        DataType::Timestamp(TimeUnit::Nanosecond, _) => FIRST_UNCHANGED_SECOND * 1_000_000_000,
        _ => FIRST_GREGORIAN_DAY,
    };
    arrow_cast::cast(values, &DataType::Int64).is_ok_and(|times| {
        times
            .as_primitive::<Int64Type>()
            .iter()
            .flatten()
            .any(|time| time < minimum)
    })
}
