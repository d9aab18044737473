//! Restores the time zones that writers record in a Parquet footer, outside its own types.

use arrow_array::timezone::Tz;
use arrow_cast::base64::{BASE64_STANDARD, Engine};
use arrow_schema::{DataType, FieldRef, Fields, Schema};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::ParquetMetaData;

use super::pandas_metadata::read_time_zones;
use super::parquet_calendars::find_writer_zone;
use crate::column_type::canonicalize_type;
use crate::leaves::{count_leaves, map_leaf_types};

/// Returns the Arrow schema that the file's writer stored in the footer.
fn decode_writer_schema(metadata: &ParquetMetaData) -> Option<Schema> {
    let mut entries = metadata.file_metadata().key_value_metadata()?.iter();
    let entry = entries.rfind(|entry| entry.key == ARROW_SCHEMA_META_KEY)?;
    let bytes = BASE64_STANDARD.decode(entry.value.as_ref()?).ok()?;
    // A continuation marker and a length may precede the message.
    let offset = if bytes.starts_with(&[0xff; 4]) { 8 } else { 0 };
    let message = arrow_ipc::root_as_message(bytes.get(offset..)?).ok()?;
    arrow_ipc::convert::try_fb_to_schema(message.header_as_schema()?).ok()
}

/// Returns the file's fields with the time zones of the writer's schema. The parquet crate reports
/// UTC for a timestamp that was written in another unit than that schema has.
pub(super) fn restore_time_zones(metadata: &ArrowReaderMetadata) -> Fields {
    let fields = metadata.schema().fields();
    match decode_writer_schema(metadata.metadata()) {
        Some(schema) if schema.fields().len() == fields.len() => fields
            .iter()
            .zip(schema.fields())
            .map(|(field, writer_field)| restore_field_zones(field, writer_field.data_type()))
            .collect(),
        _ => match find_writer_zone(metadata.metadata().file_metadata()) {
            Some(zone) => set_int96_zones(metadata, zone),
            None => restore_pandas_zones(metadata),
        },
    }
}

/// fastparquet stores no Arrow schema, and has the zones only in the metadata of pandas.
fn restore_pandas_zones(metadata: &ArrowReaderMetadata) -> Fields {
    let zones = read_time_zones(metadata.schema());
    let mut fields = metadata.schema().fields().to_vec();
    let parquet_schema = metadata.parquet_schema();
    for (leaf, column) in parquet_schema.columns().iter().enumerate() {
        if let Some(field) = fields.get_mut(parquet_schema.get_column_root_idx(leaf))
            && let DataType::Timestamp(unit, file_zone) = field.data_type()
            // Any other timestamp declares that it holds local times.
            && (file_zone.is_some() || column.physical_type() == PhysicalType::INT96)
            && let Some(zone) = zones.get(field.name())
            && zone.parse::<Tz>().is_ok()
        {
            let data_type = DataType::Timestamp(*unit, Some(zone.as_str().into()));
            *field = field.as_ref().clone().with_data_type(data_type).into();
        }
    }
    fields.into()
}

fn restore_field_zones(field: &FieldRef, writer_type: &DataType) -> FieldRef {
    let mut zones = Vec::new();
    map_leaf_types(writer_type, &mut |leaf| {
        zones.push(match canonicalize_type(leaf, &DataType::Null) {
            Ok(DataType::Timestamp(_, zone)) => zone.filter(|zone| zone.parse::<Tz>().is_ok()),
            _ => None,
        });
        leaf.clone()
    });
    if zones.len() != count_leaves(field.data_type()) {
        return field.clone();
    }
    let mut zones = zones.into_iter();
    let data_type = map_leaf_types(field.data_type(), &mut |leaf| match (
        leaf,
        zones.next().flatten(),
    ) {
        (DataType::Timestamp(unit, Some(_)), Some(zone)) => DataType::Timestamp(*unit, Some(zone)),
        _ => leaf.clone(),
    });
    field.as_ref().clone().with_data_type(data_type).into()
}

/// With the writer's `zone`, the instants of INT96 have the local times that Hive shows.
fn set_int96_zones(metadata: &ArrowReaderMetadata, zone: &str) -> Fields {
    let mut leaves = metadata.parquet_schema().columns().iter();
    let mut set_zone = |leaf: &DataType| match (leaf, leaves.next().map(|it| it.physical_type())) {
        (DataType::Timestamp(unit, _), Some(PhysicalType::INT96)) => {
            DataType::Timestamp(*unit, Some(zone.into()))
        }
        _ => leaf.clone(),
    };
    let fields = metadata.schema().fields().iter().map(|field| {
        let data_type = map_leaf_types(field.data_type(), &mut set_zone);
        field.as_ref().clone().with_data_type(data_type)
    });
    fields.collect()
}
