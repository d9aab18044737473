//! Lists a snapshot of a Delta Lake table.

use std::sync::Arc;

use arrow_array::temporal_conversions::MICROSECONDS_IN_DAY;
use arrow_schema::{DataType as ArrowType, TimeUnit};
use delta_kernel::Snapshot;
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::expressions::{DecimalData, Scalar};
use delta_kernel::scan::StatsOptions;
use delta_kernel::scan::state::{DvInfo, ScanFile};
use delta_kernel::schema::{DataType, PrimitiveType, StructField};
use delta_kernel::table_features::ColumnMappingMode;
use stagedex_core::{Error, Result};
use stagedex_rows::{Constant, MappedField, MappedType};
use stagedex_storage::SourceUrl;
use url::Url;

use crate::delta_engine::DeltaEngine;
use crate::locations::{decode_url, encode_url};
use crate::snapshot::{Deletes, FileList, TableFile, TableLayout, TableSnapshot};
use crate::store::{TableStore, catch_panic};

/// Lists `version`, by default the latest, of the table at `root`.
pub fn list_delta_snapshot(
    store: Arc<dyn TableStore>,
    root: &SourceUrl,
    version: Option<i64>,
    max_file_count: usize,
) -> Result<TableSnapshot> {
    catch_panic(|| list_files(&DeltaEngine::new(store), root, version, max_file_count))
        .map_err(|error| error.with_context(format!("Delta Lake table {root}")))
}

/// Returns `root` with a slash at its end, so that relative paths lie below it.
pub(crate) fn encode_root(root: &SourceUrl) -> Result<Url> {
    let url = encode_url(root)?;
    Url::parse(&format!("{}/", url.as_str().trim_end_matches('/'))).map_err(Error::invalid_input)
}

fn list_files(
    engine: &DeltaEngine,
    root: &SourceUrl,
    version: Option<i64>,
    max_file_count: usize,
) -> Result<TableSnapshot> {
    let root_url = encode_root(root)?;
    let mut builder = Snapshot::builder_for(&root_url);
    if let Some(version) = version {
        let reject = |_| Error::invalid_input(format!("source_version {version} is negative"));
        builder = builder.at_version(version.try_into().map_err(reject)?);
    }
    let snapshot = builder.build(engine).map_err(Error::invalid_input)?;
    let (schema, configuration) = (snapshot.schema(), snapshot.table_configuration());
    let mode = configuration.column_mapping_mode();
    let partition_names = configuration.logical_partition_columns();
    let partitions = Vec::from_iter(
        schema
            .fields()
            .enumerate()
            .filter(|(_, field)| partition_names.contains(field.name())),
    );
    if partitions.len() != partition_names.len() {
        let message = format!("its schema lacks one of the partitions {partition_names:?}");
        return Err(Error::invalid_input(message));
    }
    let fields = schema.fields().map(|field| map_field(field, mode));
    let mut fields: Vec<_> = fields.collect::<Result<_>>()?;
    // Unlike Iceberg, Delta Lake ignores a partition column that a data file has.
    for &(index, _) in &partitions {
        fields[index].set_constant(None);
    }
    let describe_file = |file: ScanFile| {
        let values = partitions.iter().map(|&(index, field)| {
            let text = file.partition_values.get(field.physical_name(mode));
            Ok((
                index,
                parse_partition_value(text.map_or("", |it| it), field)?,
            ))
        });
        Ok::<_, Error>(TableFile {
            url: decode_url(&root_url.join(&file.path).map_err(Error::invalid_input)?)?,
            size_bytes: file.size as u64,
            partition_values: values.collect::<Result<_>>()?,
            deletes: Vec::from_iter(
                get_vector(&file.dv_info)?.map(|it| Deletes::Vector(it.into())),
            ),
        })
    };
    let scan = snapshot
        .clone()
        .scan_builder()
        .with_stats(StatsOptions::none());
    let scan = scan
        .without_row_transforms()
        .build()
        .map_err(Error::invalid_input)?;
    let mut files = FileList::new(&engine.store, max_file_count);
    for batch in scan.scan_metadata(engine).map_err(Error::invalid_input)? {
        let batch = batch.map_err(Error::invalid_input)?;
        let listed = batch.visit_scan_files(Vec::new(), Vec::push);
        for file in listed.map_err(Error::invalid_input)? {
            files.add_file(describe_file(file)?)?;
        }
    }
    files.finish(TableLayout {
        column_count: fields.len(),
        fields,
        root: root.clone(),
    })
}

/// Only the serialized form of `info` shows the descriptor. Its own methods expand the bitmap.
pub(crate) fn get_vector(info: &DvInfo) -> Result<Option<DeletionVectorDescriptor>> {
    let vector = serde_json::to_value(info)
        .and_then(|mut info| serde_json::from_value(info["deletion_vector"].take()));
    vector.map_err(Error::invalid_input)
}

fn map_field(field: &StructField, mode: ColumnMappingMode) -> Result<MappedField> {
    let (id, file_names) = match mode {
        ColumnMappingMode::Id => {
            let id = field.column_mapping_id().and_then(|id| id.try_into().ok());
            let missing = || Error::invalid_input(format!("column {:?} has no id", field.name()));
            (Some(id.ok_or_else(missing)?), Vec::new())
        }
        _ => (None, vec![field.physical_name(mode).into()]),
    };
    Ok(MappedField {
        name: field.name().clone(),
        id,
        file_names,
        mapped_type: map_type(field.data_type(), mode)
            .map_err(|error| error.with_context(format!("column {:?}", field.name())))?,
        is_required: false,
        default: None,
    })
}

fn map_type(data_type: &DataType, mode: ColumnMappingMode) -> Result<MappedType> {
    let unsupported = || Error::invalid_input(format!("type {data_type} is not supported"));
    let leaf_type = match data_type {
        DataType::Array(array) => {
            return Ok(MappedType::List(
                map_type(array.element_type(), mode)?.into(),
            ));
        }
        DataType::Map(map) => {
            let types = [
                map_type(map.key_type(), mode)?,
                map_type(map.value_type(), mode)?,
            ];
            return Ok(MappedType::Map(types.into()));
        }
        DataType::Struct(fields) => {
            let fields = fields.fields().map(|field| map_field(field, mode));
            return Ok(MappedType::Struct(fields.collect::<Result<_>>()?));
        }
        DataType::Primitive(primitive) => match primitive {
            PrimitiveType::Void => ArrowType::Null,
            PrimitiveType::Boolean => ArrowType::Boolean,
            PrimitiveType::Byte => ArrowType::Int8,
            PrimitiveType::Short => ArrowType::Int16,
            PrimitiveType::Integer => ArrowType::Int32,
            PrimitiveType::Long => ArrowType::Int64,
            PrimitiveType::Float => ArrowType::Float32,
            PrimitiveType::Double => ArrowType::Float64,
            PrimitiveType::Decimal(it) => ArrowType::Decimal128(it.precision(), it.scale() as i8),
            PrimitiveType::String => ArrowType::Utf8View,
            PrimitiveType::Binary => ArrowType::BinaryView,
            PrimitiveType::Date => ArrowType::Date32,
            PrimitiveType::Timestamp => {
                ArrowType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
            }
            PrimitiveType::TimestampNtz => ArrowType::Timestamp(TimeUnit::Microsecond, None),
            _ => return Err(unsupported()),
        },
        _ => return Err(unsupported()),
    };
    Ok(MappedType::Leaf(leaf_type.to_string()))
}

/// Parses `text` as a type that can be widened to `primitive`. Widening rewrites no partition value.
fn parse_narrower_value(text: &str, primitive: &PrimitiveType) -> Option<Scalar> {
    match primitive {
        PrimitiveType::Decimal(wide) => (0..wide.scale()).find_map(|scale| {
            let narrow = PrimitiveType::decimal(wide.precision(), scale).ok()?;
            let Scalar::Decimal(value) = narrow.parse_scalar(text).ok()? else {
                return None;
            };
            let factor = 10i128.pow((wide.scale() - scale).into());
            let value = DecimalData::try_new(value.bits().checked_mul(factor)?, *wide);
            value.ok().map(Scalar::Decimal)
        }),
        PrimitiveType::TimestampNtz => match PrimitiveType::Date.parse_scalar(text).ok()? {
            Scalar::Date(days) => i64::from(days)
                .checked_mul(MICROSECONDS_IN_DAY)
                .map(Scalar::TimestampNtz),
            _ => None,
        },
        _ => None,
    }
}

/// The protocol makes an empty `text` null, whatever the type.
fn parse_partition_value(text: &str, field: &StructField) -> Result<Option<Constant>> {
    let reject = || {
        let (name, data_type) = (field.name(), field.data_type());
        Error::invalid_input(format!(
            "partition {name:?}: a value is not of type {data_type}"
        ))
    };
    let primitive = field.data_type().as_primitive_opt().ok_or_else(reject)?;
    let value = primitive.parse_scalar(text).ok();
    let value = value.or_else(|| parse_narrower_value(text, primitive));
    Ok(Some(match value.ok_or_else(reject)? {
        Scalar::Null(_) => return Ok(None),
        Scalar::Boolean(value) => Constant::Boolean(value),
        Scalar::Byte(value) => Constant::Integer(value.into()),
        Scalar::Short(value) => Constant::Integer(value.into()),
        Scalar::Integer(value) | Scalar::Date(value) => Constant::Integer(value.into()),
        Scalar::Long(value) | Scalar::Timestamp(value) | Scalar::TimestampNtz(value) => {
            Constant::Integer(value)
        }
        Scalar::Float(value) => Constant::Float(value.into()),
        Scalar::Double(value) => Constant::Float(value),
        Scalar::Decimal(value) => Constant::Decimal(value.bits()),
        Scalar::String(value) => Constant::Text(value),
        Scalar::Binary(value) => Constant::Binary(value),
        _ => return Err(reject()),
    }))
}
