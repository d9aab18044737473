//! Charges what `delta_kernel` retains during one replay of a log, before it receives the input.

use std::sync::{Arc, Mutex, MutexGuard};

use arrow_array::cast::AsArray;
use arrow_array::{Array, RecordBatch, StructArray};
use arrow_schema::DataType;
use delta_kernel::FileMeta;
use stagedex_core::{Error, Result};
use stagedex_rows::measure_array;

use crate::json_shape::measure_json;
use crate::memory::HeldMemory;
use crate::store::TableStore;

/// The memory for each byte of a batch of actions, which `delta_kernel` copies and parses further.
pub(crate) const ACTION_EXPANSION: u64 = 16;
/// The memory of a file's entry in a hash table or a vector that is growing, without its strings.
const FILE_ENTRY_BYTES: u64 = 200;
/// The copies of the entry of a listed file or a sidecar.
const LOG_FILE_COPY_COUNT: u64 = 3;
/// The memory of all copies of parsed JSON: for each byte, each comma, and each array or object.
const JSON_TEXT_EXPANSION: u64 = 8;
const JSON_ITEM_BYTES: u64 = 256;
const JSON_CONTAINER_BYTES: u64 = 1024;

#[derive(Clone)]
pub(crate) struct ReplayMemory(Arc<Mutex<Charges>>);

struct Charges {
    memory: HeldMemory,
    /// Only one protocol and one schema are parsed, so only the largest batch of them counts.
    max_definition_bytes: u64,
}

fn estimate_json_bytes(text: &[u8]) -> Result<u64> {
    let shape = measure_json(text)?;
    Ok(JSON_TEXT_EXPANSION * text.len() as u64
        + JSON_ITEM_BYTES * shape.comma_count
        + JSON_CONTAINER_BYTES * shape.container_count)
}

/// Returns the column `name`, unless it is null in all of `rows`.
fn find_actions<'a>(rows: &'a RecordBatch, name: &str) -> Option<&'a StructArray> {
    let actions = rows.column_by_name(name)?.as_struct_opt()?;
    (actions.null_count() < actions.len()).then_some(actions)
}

/// Returns the memory of an entry for each action `name`, whose strings may be resolved against `url`.
fn estimate_entry_bytes(rows: &RecordBatch, name: &str, url: &str) -> u64 {
    let Some(actions) = find_actions(rows, name) else {
        return 0;
    };
    let count_values = |array: &dyn Array| (array.len() - array.null_count()) as u64;
    let path_bytes = actions.column_by_name("path").map(|it| measure_array(it));
    let vectors = actions.column_by_name("deletionVector");
    let vector_bytes = vectors
        .filter(|it| count_values(it) > 0)
        .map(|it| measure_array(it) + count_values(it) * url.len() as u64);
    let base_bytes = if name == "sidecar" { url.len() } else { 0 };
    count_values(actions) * (FILE_ENTRY_BYTES + base_bytes as u64)
        + path_bytes.unwrap_or(0)
        + vector_bytes.unwrap_or(0)
}

fn estimate_definition_bytes(rows: &RecordBatch) -> Result<u64> {
    let [protocols, metadata] = ["protocol", "metaData"].map(|name| find_actions(rows, name));
    let sizes = protocols.into_iter().chain(metadata);
    let action_bytes: u64 = sizes.map(|actions| measure_array(actions)).sum();
    let mut schema_bytes = 0;
    if let Some(schemas) = metadata.and_then(|it| it.column_by_name("schemaString")) {
        let schemas = arrow_cast::cast(schemas, &DataType::Utf8).map_err(Error::invalid_input)?;
        for schema in schemas.as_string::<i32>().iter().flatten() {
            schema_bytes = schema_bytes.max(estimate_json_bytes(schema.as_bytes())?);
        }
    }
    Ok(ACTION_EXPANSION * action_bytes + schema_bytes)
}

impl ReplayMemory {
    pub fn new(store: &Arc<dyn TableStore>) -> Self {
        Self(Arc::new(Mutex::new(Charges {
            memory: HeldMemory::new(store),
            max_definition_bytes: 0,
        })))
    }

    fn lock_charges(&self) -> MutexGuard<'_, Charges> {
        self.0.lock().expect("a panic ends the replay")
    }

    /// Charges the entry of `file` in the listing of the log.
    pub fn charge_listed_file(&self, file: &FileMeta) -> Result<()> {
        let entry_bytes = FILE_ENTRY_BYTES + file.location.as_str().len() as u64;
        let memory = &mut self.lock_charges().memory;
        memory.grow(LOG_FILE_COPY_COUNT * entry_bytes)
    }

    /// Charges the parsed `text` of `_last_checkpoint`.
    pub fn charge_checkpoint_hint(&self, text: &[u8]) -> Result<()> {
        self.lock_charges().memory.grow(estimate_json_bytes(text)?)
    }

    /// Charges the protocol, the schema and the sidecars among `rows`, which are from the file `url`.
    pub fn charge_checkpoint_rows(&self, rows: &RecordBatch, url: &str) -> Result<()> {
        let definition_bytes = estimate_definition_bytes(rows)?;
        let sidecar_bytes = LOG_FILE_COPY_COUNT * estimate_entry_bytes(rows, "sidecar", url);
        let mut charges = self.lock_charges();
        let added_bytes = definition_bytes.saturating_sub(charges.max_definition_bytes);
        charges.max_definition_bytes += added_bytes;
        charges.memory.grow(added_bytes + sidecar_bytes)
    }

    /// Like [`Self::charge_checkpoint_rows`], but also charges the set of added and removed files.
    pub fn charge_commit_rows(&self, rows: &RecordBatch, url: &str) -> Result<()> {
        self.charge_checkpoint_rows(rows, url)?;
        let sizes = ["add", "remove"].map(|name| estimate_entry_bytes(rows, name, url));
        self.lock_charges().memory.grow(sizes.iter().sum())
    }
}
