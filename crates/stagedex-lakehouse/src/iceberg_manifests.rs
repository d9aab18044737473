//! The records of Iceberg's manifest lists and manifests.

use stagedex_core::{Error, MAX_LEAF_COUNT, Result, codec};
use stagedex_rows::Constant;
use stagedex_storage::SourceUrl;

use crate::avro_values::{FieldKey, Record, Value};
use crate::deletes::PATH_FIELD_ID;
use crate::iceberg_metadata::PartitionField;
use crate::locations::parse_location;

const MANIFEST_PATH: FieldKey = FieldKey(500, "manifest_path");
const MANIFEST_SPEC_ID: FieldKey = FieldKey(502, "partition_spec_id");
const MANIFEST_SEQUENCE_NUMBER: FieldKey = FieldKey(515, "sequence_number");
const MANIFEST_CONTENT: FieldKey = FieldKey(517, "content");
const MANIFEST_KEY_METADATA: FieldKey = FieldKey(519, "key_metadata");

const STATUS: FieldKey = FieldKey(0, "status");
const DATA_FILE: FieldKey = FieldKey(2, "data_file");
const SEQUENCE_NUMBER: FieldKey = FieldKey(3, "sequence_number");
const FILE_PATH: FieldKey = FieldKey(100, "file_path");
const FILE_FORMAT: FieldKey = FieldKey(101, "file_format");
const PARTITION: FieldKey = FieldKey(102, "partition");
const RECORD_COUNT: FieldKey = FieldKey(103, "record_count");
const FILE_SIZE: FieldKey = FieldKey(104, "file_size_in_bytes");
const KEY_METADATA: FieldKey = FieldKey(131, "key_metadata");
const CONTENT: FieldKey = FieldKey(134, "content");
const EQUALITY_IDS: FieldKey = FieldKey(135, "equality_ids");
const REFERENCED_DATA_FILE: FieldKey = FieldKey(143, "referenced_data_file");
const CONTENT_OFFSET: FieldKey = FieldKey(144, "content_offset");
const CONTENT_SIZE: FieldKey = FieldKey(145, "content_size_in_bytes");
/// Each is a map, its key and its value.
const BOUNDS: [[FieldKey; 3]; 2] = [
    [
        FieldKey(125, "lower_bounds"),
        FieldKey(126, "key"),
        FieldKey(127, "value"),
    ],
    [
        FieldKey(128, "upper_bounds"),
        FieldKey(129, "key"),
        FieldKey(130, "value"),
    ],
];

const EXISTING_STATUS: u8 = 0;
const ADDED_STATUS: u8 = 1;
const DELETED_STATUS: u8 = 2;

/// The upper limit on the values that are copied from one record: a path, or a partition.
const MAX_COPIED_BYTES: usize = 1 << 20;

fn copy_text(value: &Value<'_>) -> Option<String> {
    let text = value.as_text().filter(|it| it.len() <= MAX_COPIED_BYTES);
    text.map(String::from)
}

pub(crate) fn report_encryption() -> Error {
    Error::invalid_input("encrypted files are not supported")
}

/// A record of a manifest list.
pub(crate) struct Manifest {
    pub url: SourceUrl,
    pub spec_id: i32,
    pub has_deletes: bool,
    sequence_number: i64,
}

impl Manifest {
    pub fn decode(record: &Record<'_>) -> Result<Self> {
        if (record.get_optional(MANIFEST_KEY_METADATA, Value::as_bytes)?).is_some() {
            return Err(report_encryption());
        }
        let content = record.get_optional(MANIFEST_CONTENT, |value| {
            value.to_integer::<u8>().filter(|content| *content <= 1)
        })?;
        let sequence_number = record.get_optional(MANIFEST_SEQUENCE_NUMBER, Value::to_integer)?;
        Ok(Self {
            url: parse_location(&record.get_required(MANIFEST_PATH, copy_text)?)?,
            spec_id: record.get_required(MANIFEST_SPEC_ID, Value::to_integer)?,
            has_deletes: content == Some(1),
            sequence_number: sequence_number.unwrap_or(0),
        })
    }
}

#[derive(PartialEq)]
pub(crate) enum Content {
    Data,
    /// With the path of the data file, if all deletes are of one.
    PositionDeletes(Option<String>),
    /// With the ids of the compared fields.
    EqualityDeletes(Vec<i32>),
}

/// A live file of a manifest.
pub(crate) struct ManifestEntry {
    pub content: Content,
    pub path: String,
    /// In lower case.
    pub format: String,
    pub is_encrypted: bool,
    pub size_bytes: u64,
    pub row_count: i64,
    pub sequence_number: i64,
    /// Equal for the files of one partition of one spec. Empty if the spec has only dropped fields.
    pub partition_key: Vec<u8>,
    /// The offset and the size of a deletion vector.
    pub blob: [Option<i64>; 2],
}

/// The value of a file for one field of its partition spec.
pub(crate) struct PartitionValue<'a> {
    pub field: &'a PartitionField,
    pub value: Option<Constant>,
    /// Whether the manifest has 32 bits for it, as for a date.
    pub is_int: bool,
}

impl ManifestEntry {
    /// Returns `None` for a file that the snapshot has removed.
    pub fn decode<'a>(
        record: &Record<'_>,
        manifest: &Manifest,
        partition_fields: &'a [PartitionField],
    ) -> Result<Option<(Self, Vec<PartitionValue<'a>>)>> {
        let is_added = match record.get_required(STATUS, Value::to_integer)? {
            EXISTING_STATUS => false,
            ADDED_STATUS => true,
            DELETED_STATUS => return Ok(None),
            _ => return Err(STATUS.report_invalid()),
        };
        let sequence_number = match record.get_optional(SEQUENCE_NUMBER, Value::to_integer)? {
            Some(number) => number,
            None if is_added || manifest.sequence_number == 0 => manifest.sequence_number,
            // A manifest of format 1.
            None if record.find_value(SEQUENCE_NUMBER).is_none() => 0,
            None => return Err(SEQUENCE_NUMBER.report_invalid()),
        };
        let file = record.get_required(DATA_FILE, Value::as_record)?;
        let content = decode_content(file)?;
        if (content != Content::Data) != manifest.has_deletes {
            return Err(CONTENT.report_invalid());
        }
        let partition = decode_partition(file, partition_fields)?;
        let values = Vec::from_iter(partition.iter().map(|it| &it.value));
        let partition_key = match values[..] {
            [] => Vec::new(),
            _ => codec::encode(&(manifest.spec_id, values)).into(),
        };
        let entry = Self {
            content,
            path: file.get_required(FILE_PATH, copy_text)?,
            format: file
                .get_required(FILE_FORMAT, copy_text)?
                .to_ascii_lowercase(),
            is_encrypted: file.get_optional(KEY_METADATA, Value::as_bytes)?.is_some(),
            size_bytes: file.get_required(FILE_SIZE, Value::to_integer)?,
            row_count: file.get_required(RECORD_COUNT, Value::to_integer)?,
            sequence_number,
            partition_key,
            blob: [
                file.get_optional(CONTENT_OFFSET, Value::to_integer)?,
                file.get_optional(CONTENT_SIZE, Value::to_integer)?,
            ],
        };
        Ok(Some((entry, partition)))
    }

    pub fn count_bytes(&self) -> u64 {
        let content_bytes = match &self.content {
            Content::PositionDeletes(Some(path)) => path.len(),
            Content::EqualityDeletes(ids) => size_of_val(&ids[..]),
            _ => 0,
        };
        let text_bytes = self.path.len() + self.format.len() + self.partition_key.len();
        (size_of::<Self>() + content_bytes + text_bytes) as u64
    }
}

fn decode_content(file: &Record<'_>) -> Result<Content> {
    Ok(match file.get_optional(CONTENT, Value::to_integer::<u8>)? {
        None | Some(0) => Content::Data,
        Some(1) => Content::PositionDeletes(find_referenced_path(file)?),
        Some(2) => {
            let mut ids = Vec::new();
            file.visit_items(EQUALITY_IDS, |value| {
                let id = value.to_integer().filter(|_| ids.len() < MAX_LEAF_COUNT);
                ids.push(id.ok_or_else(|| EQUALITY_IDS.report_invalid())?);
                Ok(())
            })?;
            Content::EqualityDeletes(ids)
        }
        Some(_) => return Err(CONTENT.report_invalid()),
    })
}

/// Equal bounds of the column of paths show one data file too.
fn find_referenced_path(file: &Record<'_>) -> Result<Option<String>> {
    if let Some(path) = file.get_optional(REFERENCED_DATA_FILE, copy_text)? {
        return Ok(Some(path));
    }
    let [lower, upper] = BOUNDS.map(|[map, key, value]| {
        let mut path = None;
        let result = file.visit_items(map, |entry| {
            let entry = entry.as_record().ok_or_else(|| map.report_invalid())?;
            if entry.get_required(key, Value::to_integer::<i32>)? == PATH_FIELD_ID {
                path = entry.find_value(value).and_then(copy_text);
            }
            Ok(())
        });
        result.map(|()| path)
    });
    let (lower, upper) = (lower?, upper?);
    Ok(lower.filter(|lower| Some(lower) == upper.as_ref()))
}

/// Widens each number, so that manifests from before and after a change of its type compare equal.
fn decode_partition<'a>(
    file: &Record<'_>,
    fields: &'a [PartitionField],
) -> Result<Vec<PartitionValue<'a>>> {
    let (mut partition, mut copied_bytes) = (Vec::new(), 0);
    for (index, field) in fields.iter().enumerate() {
        if field.transform == "void" {
            continue;
        }
        let key = FieldKey(field.get_id(index), &field.name);
        let invalid = || key.report_invalid().with_context("partition");
        let record = file.get_required(PARTITION, Value::as_record)?;
        let stored = record.find_value(key).ok_or_else(invalid)?;
        copied_bytes += size_of::<PartitionValue>() + stored.as_bytes().map_or(0, <[u8]>::len);
        if copied_bytes > MAX_COPIED_BYTES {
            let message = format!("a partition has more than {MAX_COPIED_BYTES} bytes");
            return Err(Error::invalid_input(message));
        }
        let value = match stored {
            Value::Null => None,
            _ => Some(convert_value(stored).ok_or_else(invalid)?),
        };
        let is_int = matches!(stored, Value::Int(_));
        partition.push(PartitionValue {
            field,
            value,
            is_int,
        });
    }
    Ok(partition)
}

fn convert_value(value: &Value<'_>) -> Option<Constant> {
    Some(match *value {
        Value::Boolean(value) => Constant::Boolean(value),
        Value::Int(_) | Value::Long(_) => Constant::Integer(value.to_integer()?),
        Value::Float(value) if value.is_nan() => Constant::Float(f64::NAN),
        Value::Float(value) => Constant::Float(value),
        Value::String(_) => Constant::Text(value.as_text()?.into()),
        Value::Binary(bytes) => Constant::Binary(bytes.into()),
        Value::Decimal(bytes) => Constant::Decimal(decode_decimal(bytes)?),
        Value::Null | Value::Array(..) | Value::Record(_) => return None,
    })
}

pub(crate) fn decode_decimal(bytes: &[u8]) -> Option<i128> {
    let (&first, rest) = bytes.split_first()?;
    rest.iter()
        .try_fold(first.cast_signed().into(), |value: i128, &byte| {
            Some(value.checked_mul(256)? | i128::from(byte))
        })
}
