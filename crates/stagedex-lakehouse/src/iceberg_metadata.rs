//! The parts of an Iceberg metadata file that an import uses. Only the schemas in use are parsed.

use std::borrow::Cow;
use std::sync::Arc;

use iceberg::spec::{NameMapping, NestedFieldRef, Schema};
use serde::Deserialize;
use serde_json::value::RawValue;
use stagedex_core::{Error, Result};

use crate::json_shape::measure_json;
use crate::memory::HeldMemory;
use crate::store::TableStore;

const MAX_FORMAT_VERSION: u8 = 3;
/// In format 1, the fields of a partition spec may have no ids. They then count from here.
const FIRST_PARTITION_FIELD_ID: i32 = 1000;
/// The memory of the lists of a [`TableMetadata`], for each comma of its text.
const ITEM_BYTES: u64 = 32;
/// The `iceberg` crate copies the parsed JSON of a schema at each of its levels.
const EXPANSION_PER_LEVEL: u64 = 12;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct TableMetadata<'a> {
    format_version: u8,
    #[serde(borrow)]
    schemas: Option<Vec<&'a RawValue>>,
    current_schema_id: Option<i32>,
    partition_specs: Option<Vec<PartitionSpec>>,
    /// Format 1 may have only these two.
    #[serde(borrow)]
    schema: Option<&'a RawValue>,
    partition_spec: Option<Vec<PartitionField>>,
    current_snapshot_id: Option<i64>,
    #[serde(borrow)]
    snapshots: Option<Vec<Snapshot<'a>>>,
    properties: Option<Properties>,
}

#[derive(Deserialize)]
struct Properties {
    #[serde(rename = "schema.name-mapping.default")]
    name_mapping: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct Snapshot<'a> {
    snapshot_id: i64,
    pub schema_id: Option<i32>,
    /// Empty in the oldest tables of format 1, which list their manifests here.
    #[serde(borrow, default)]
    pub manifest_list: Cow<'a, str>,
    pub key_id: Option<serde::de::IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct PartitionSpec {
    spec_id: i32,
    fields: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct PartitionField {
    pub name: String,
    pub transform: String,
    pub source_id: Option<i32>,
    field_id: Option<i32>,
}

impl PartitionField {
    /// `index` is that of the field in its spec.
    pub fn get_id(&self, index: usize) -> i32 {
        self.field_id
            .unwrap_or(FIRST_PARTITION_FIELD_ID + index as i32)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct SchemaHeader {
    #[serde(default)]
    schema_id: i32,
}

fn parse_nested<T: for<'de> Deserialize<'de>>(
    store: &Arc<dyn TableStore>,
    subject: &str,
    text: &str,
) -> Result<T> {
    let depth = measure_json(text.as_bytes())?.depth;
    store.require_memory(EXPANSION_PER_LEVEL * (depth * text.len()) as u64)?;
    serde_json::from_str(text).map_err(|error| Error::invalid_input(error).with_context(subject))
}

impl<'a> TableMetadata<'a> {
    /// Adds the memory of the result to `memory`.
    pub fn parse(text: &'a [u8], memory: &mut HeldMemory) -> Result<Self> {
        memory.grow(ITEM_BYTES * measure_json(text)?.comma_count)?;
        let metadata: Self = serde_json::from_slice(text).map_err(Error::invalid_input)?;
        let version = metadata.format_version;
        if !(1..=MAX_FORMAT_VERSION).contains(&version) {
            let message = format!("format-version {version} is not supported");
            return Err(Error::invalid_input(message));
        }
        Ok(metadata)
    }

    /// Returns the snapshot `id`, by default the current one, which an empty table lacks.
    pub fn find_snapshot(&self, id: Option<i64>) -> Result<Option<&Snapshot<'a>>> {
        let Some(id) = id.or(self.current_snapshot_id.filter(|id| *id != -1)) else {
            return Ok(None);
        };
        let mut snapshots = self.snapshots.iter().flatten();
        let missing = || Error::invalid_input(format!("it has no snapshot {id}"));
        let snapshot = snapshots.find(|it| it.snapshot_id == id);
        snapshot.map(Some).ok_or_else(missing)
    }

    /// Returns each schema with its id, newest first.
    fn list_schemas(&self) -> Result<Vec<(i32, &'a str)>> {
        let schemas = self.schemas.as_deref().unwrap_or(self.schema.as_slice());
        let schemas = schemas.iter().map(|schema| {
            let header = serde_json::from_str::<SchemaHeader>(schema.get());
            let header = header.map_err(|error| Error::invalid_input(error).with_context("schema"));
            Ok((header?.schema_id, schema.get()))
        });
        let mut schemas: Vec<_> = schemas.collect::<Result<_>>()?;
        schemas.sort_by_key(|(id, _)| std::cmp::Reverse(*id));
        Ok(schemas)
    }

    /// Returns the schema `id`, by default the current one.
    pub fn parse_schema(&self, store: &Arc<dyn TableStore>, id: Option<i32>) -> Result<Schema> {
        let text = match id.or(self.current_schema_id.filter(|_| self.schemas.is_some())) {
            None => self.schema.map(RawValue::get),
            Some(id) => {
                let mut schemas = self.list_schemas()?.into_iter();
                schemas.find(|it| it.0 == id).map(|it| it.1)
            }
        };
        let missing = || Error::invalid_input("it lacks the schema of the snapshot");
        parse_nested(store, "schema", text.ok_or_else(missing)?)
    }

    /// Returns the column `id` as the newest schema that has it defines it.
    pub fn find_column(
        &self,
        store: &Arc<dyn TableStore>,
        id: i32,
    ) -> Result<Option<NestedFieldRef>> {
        for (_, text) in self.list_schemas()? {
            let schema: Schema = parse_nested(store, "schema", text)?;
            if let Some(field) = schema.as_struct().field_by_id(id) {
                return Ok(Some(field.clone()));
            }
        }
        Ok(None)
    }

    pub fn parse_name_mapping(&self, store: &Arc<dyn TableStore>) -> Result<Option<NameMapping>> {
        let text = self
            .properties
            .as_ref()
            .and_then(|it| it.name_mapping.as_deref());
        text.map(|text| parse_nested(store, "name mapping", text))
            .transpose()
    }

    pub fn get_partition_fields(&self, spec_id: i32) -> Result<&[PartitionField]> {
        let fields = match &self.partition_specs {
            Some(specs) => specs
                .iter()
                .find(|it| it.spec_id == spec_id)
                .map(|it| &it.fields),
            None => self.partition_spec.as_ref().filter(|_| spec_id == 0),
        };
        let missing = || Error::invalid_input(format!("the table has no partition spec {spec_id}"));
        fields.map(Vec::as_slice).ok_or_else(missing)
    }
}
