//! Authorizes an import's source, and plans each round from the outputs of the earlier ones.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use stagedex_build::{
    ImportMode, ImportPlanner, ImportRequest, REWRITE_STAGE, RoundOutputs, RowSet, SELECTION_STAGE,
};
use stagedex_core::{Result, Schema, Stage, TaskAssignment, TaskGraph, TaskSpec, codec};
use stagedex_rows::{FieldPath, InputPart, PartitionTypes};
use stagedex_storage::SourceUrl;
use stagedex_table::NewRows;

use super::excluded_rows::ExcludedRows;
use super::policy::SourcePolicy;
use super::sources::{SourceFile, SourceFiles, SourceOptions};
use super::{
    DECODER_MEMORY_BYTES, FRAGMENT_COPY_COUNT, ImportTask, Inspection, MIN_BUFFER_BYTES,
    RoundParameters, WrittenRows,
};
use crate::memory::MIB;
use stagedex_writer::FRAGMENT_BYTES;

const LIST_ROUND: usize = 0;
const INSPECT_ROUND: usize = 1;
const IMPORT_ROUND: usize = 2;
const RECHECK_ROUND: usize = 3;
const SELECTION_ROUND: usize = 4;
const REWRITE_ROUND: usize = 5;
const STAGE_NAMES: [&str; 6] = [
    "list",
    "inspect",
    "import",
    "recheck",
    SELECTION_STAGE,
    REWRITE_STAGE,
];

/// A task reads its objects one after another.
const INSPECTED_OBJECTS_PER_TASK: usize = 8;
const MAX_PARTS_PER_TASK: usize = 32;

/// Small objects share a task and its fragments, up to this stored size.
const MAX_SHARED_TASK_BYTES: u64 = 32 * MIB;

/// The least memory that a task that writes fragments asks for.
const MIN_PLANNED_BYTES: u64 = 2 * DECODER_MEMORY_BYTES;

/// Plans imports from the locations that the operator allows.
pub struct ParquetImportPlanner {
    policy: SourcePolicy,
}

impl ParquetImportPlanner {
    /// `store_url` locates the cluster's own tables, which are never a source.
    pub fn new(allowed_prefixes: Vec<SourceUrl>, store_url: &str) -> Result<Self> {
        Ok(Self {
            policy: SourcePolicy::new(allowed_prefixes, store_url)?,
        })
    }

    fn create_parameters(
        &self,
        request: &ImportRequest,
        source: SourceFiles,
        schema: Schema,
    ) -> Result<RoundParameters> {
        Ok(RoundParameters {
            source: request.source.parse()?,
            policy: self.policy.clone(),
            layout: source.layout,
            schema,
            is_upsert: request.mode == ImportMode::Upsert,
        })
    }
}

impl ImportPlanner for ParquetImportPlanner {
    fn authorize_request(&self, request: &ImportRequest) -> Result<()> {
        self.policy.authorize_url(&request.source.parse()?)?;
        SourceOptions::from_request(request).map(drop)
    }

    fn plan_round(
        &self,
        request: &ImportRequest,
        schema: &Schema,
        rounds: &[RoundOutputs],
        task_memory_bytes: u64,
    ) -> Result<Option<TaskGraph>> {
        let source = decode_source(rounds)?;
        let inspections: Vec<Inspection> = decode_outputs(rounds, INSPECT_ROUND)?;
        let schema = choose_schema(schema, &source, &inspections)?;
        let tasks = match rounds.len() {
            LIST_ROUND => vec![ImportTask::List(SourceOptions::from_request(request)?)],
            // A snapshot may have no files, but a round needs a task.
            INSPECT_ROUND if source.files.is_empty() => vec![ImportTask::Inspect(Vec::new())],
            INSPECT_ROUND => source
                .files
                .chunks(INSPECTED_OBJECTS_PER_TASK)
                .map(|files| ImportTask::Inspect(files.to_vec()))
                .collect(),
            IMPORT_ROUND => group_parts(&source.files, inspections)
                .into_iter()
                .map(|parts| ImportTask::Import {
                    extra_buffer_bytes: compute_extra_buffer_bytes(&parts, task_memory_bytes),
                    parts,
                })
                .collect(),
            RECHECK_ROUND => vec![ImportTask::Recheck(
                source.iterate_objects().cloned().collect(),
            )],
            _ => return Ok(None),
        };
        let parameters = self.create_parameters(request, source, schema)?;
        Ok(Some(create_graph(
            rounds.len(),
            &parameters,
            &tasks,
            task_memory_bytes,
        )))
    }

    fn plan_selection(
        &self,
        request: &ImportRequest,
        table_schema: &Schema,
        rounds: &[RoundOutputs],
        excluded_rows: &RowSet,
        task_memory_bytes: u64,
    ) -> Result<Option<TaskGraph>> {
        if !table_schema.columns.iter().any(|column| column.can_widen) {
            return Ok(None);
        }
        let source = decode_source(rounds)?;
        let inspections: Vec<Inspection> = decode_outputs(rounds, INSPECT_ROUND)?;
        let widened = choose_schema(table_schema, &source, &inspections)?;
        let selected = select_schema(table_schema, &widened, rounds)?;
        if selected == widened {
            return Ok(None);
        }
        let schema = if rounds.len() == SELECTION_ROUND {
            widened
        } else {
            selected
        };
        let (written, mut next_id) = (decode_outputs::<WrittenRows>(rounds, IMPORT_ROUND)?, 0);
        let groups = group_parts(&source.files, inspections).into_iter();
        let tasks = Vec::from_iter(groups.zip(written).map(|(parts, written)| {
            let excluded_rows =
                ExcludedRows::from_fragments(excluded_rows, &written.fragments, &mut next_id);
            match rounds.len() {
                SELECTION_ROUND => ImportTask::Select {
                    parts,
                    excluded_rows,
                },
                _ => ImportTask::Rewrite {
                    extra_buffer_bytes: compute_extra_buffer_bytes(&parts, task_memory_bytes),
                    parts,
                    excluded_rows,
                },
            }
        }));
        let parameters = self.create_parameters(request, source, schema)?;
        Ok(Some(create_graph(
            rounds.len(),
            &parameters,
            &tasks,
            task_memory_bytes,
        )))
    }

    /// Only if the tasks without any of `rows` do not require the selected schema by themselves. So writes
    /// that keep superseding some rows of a large source cause no further round.
    fn may_change_selection(
        &self,
        table_schema: &Schema,
        rounds: &[RoundOutputs],
        rows: &RowSet,
    ) -> Result<bool> {
        let inspections = decode_outputs(rounds, INSPECT_ROUND)?;
        let widened = choose_schema(table_schema, &decode_source(rounds)?, &inspections)?;
        let (written, mut next_id) = (decode_outputs::<WrittenRows>(rounds, IMPORT_ROUND)?, 0);
        let selections = decode_outputs::<Vec<Schema>>(rounds, SELECTION_ROUND)?;
        let mut unchanged = Vec::new();
        for (written, schemas) in written.iter().zip(selections) {
            if ExcludedRows::from_fragments(rows, &written.fragments, &mut next_id).is_empty() {
                unchanged.extend(schemas);
            }
        }
        let selected = select_schema(table_schema, &widened, rounds)?;
        Ok(merge_selections(table_schema, &widened, &unchanged) != selected)
    }

    fn list_missing_columns(
        &self,
        request: &ImportRequest,
        schema: &Schema,
        rounds: &[RoundOutputs],
    ) -> Result<Vec<FieldPath>> {
        let written: Vec<WrittenRows> = decode_outputs(rounds, IMPORT_ROUND)?;
        // In a snapshot, a file that lacks a column stands for nulls.
        let checks_each_object =
            request.mode == ImportMode::Upsert && decode_source(rounds)?.layout.is_none();
        let is_missing = |name: &String| {
            !written.iter().any(|it| it.supplied_columns.contains(name))
                || (checks_each_object
                    && written.iter().any(|it| it.omitted_columns.contains(name)))
        };
        let names = schema.columns.iter().map(|column| column.name.clone());
        let mut paths = BTreeSet::from_iter(names.filter(is_missing).map(|name| vec![name]));
        let fields = written.iter().flat_map(|it| &it.omitted_fields);
        // A table without a schema has no stored value.
        paths.extend(
            fields
                .filter(|path| schema.find_column(&path[0]).is_ok())
                .cloned(),
        );
        Ok(paths.into_iter().collect())
    }

    fn has_row_order(&self, rounds: &[RoundOutputs]) -> Result<bool> {
        Ok(decode_source(rounds)?.has_order())
    }

    fn list_inputs(&self, assignment: &TaskAssignment) -> Vec<String> {
        let (Ok(RoundParameters { source, .. }), Ok(task)) = (
            super::decode_logged(&assignment.graph_parameters),
            codec::decode(&assignment.task.parameters),
        ) else {
            return Vec::new();
        };
        let format_location = |file: &SourceFile| match file {
            SourceFile::Object(object) => source.format_object(&object.key),
            SourceFile::Table(file) => file.url.to_string(),
        };
        match task {
            ImportTask::List(_) | ImportTask::Recheck(_) => vec![source.to_string()],
            ImportTask::Inspect(files) => files.iter().map(format_location).collect(),
            ImportTask::Import { parts, .. }
            | ImportTask::Select { parts, .. }
            | ImportTask::Rewrite { parts, .. } => parts
                .iter()
                .map(|(file, _)| format_location(file))
                .collect(),
        }
    }

    fn collect_rows(&self, schema: &Schema, rounds: &[RoundOutputs]) -> Result<NewRows> {
        let source = decode_source(rounds)?;
        let widened = choose_schema(schema, &source, &decode_outputs(rounds, INSPECT_ROUND)?)?;
        let (round, schema) = match rounds.len() > REWRITE_ROUND {
            true => (REWRITE_ROUND, select_schema(schema, &widened, rounds)?),
            false => (IMPORT_ROUND, widened),
        };
        let written: Vec<WrittenRows> = decode_outputs(rounds, round)?;
        Ok(NewRows {
            schema,
            fragments: written.into_iter().flat_map(|it| it.fragments).collect(),
            segments: Vec::new(),
        })
    }
}

fn create_graph(
    round: usize,
    parameters: &RoundParameters,
    tasks: &[ImportTask],
    task_memory_bytes: u64,
) -> TaskGraph {
    let create_task = |task: &ImportTask| TaskSpec {
        stage: 0,
        dependencies: Vec::new(),
        rows: 0..0,
        memory_bytes: compute_memory_bytes(task, task_memory_bytes),
        parameters: codec::encode(task),
        range_index: 0,
    };
    TaskGraph {
        parameters: codec::encode(parameters),
        stages: vec![Stage {
            name: STAGE_NAMES[round].into(),
            // The short rounds must not wait for the long one of another import.
            priority: u8::from(![IMPORT_ROUND, REWRITE_ROUND].contains(&round)),
        }],
        tasks: tasks.iter().map(create_task).collect(),
        segment_count: 1,
        model_task: None,
    }
}

fn decode_source(rounds: &[RoundOutputs]) -> Result<SourceFiles> {
    Ok(decode_outputs(rounds, LIST_ROUND)?
        .pop()
        .unwrap_or_default())
}

/// Returns nothing for a round that has not run.
fn decode_outputs<T: DeserializeOwned>(rounds: &[RoundOutputs], round: usize) -> Result<Vec<T>> {
    let outputs = rounds.get(round).into_iter().flatten();
    outputs
        .map(|output| super::decode_logged(&output.metadata))
        .collect()
}

/// Returns the table's schema, widened as the objects require, or, if it has none, that of the first
/// object with rows, in which later objects give untyped columns and partitions their types.
fn choose_schema(
    table_schema: &Schema,
    source: &SourceFiles,
    inspections: &[Inspection],
) -> Result<Schema> {
    if !table_schema.columns.is_empty() {
        let mut schemas = inspections
            .iter()
            .filter_map(|inspection| inspection.schema.clone());
        return schemas.try_fold(table_schema.clone(), |merged, schema| {
            merged.merge_types(&schema?)
        });
    }
    let mut schemas = inspections
        .iter()
        .filter_map(|inspection| inspection.schema.as_ref());
    let mut schema = schemas
        .next()
        .cloned()
        .unwrap_or_else(|| Ok(table_schema.clone()))?;
    for column in &mut schema.columns {
        for other in schemas.clone() {
            if !column.is_untyped() {
                break;
            }
            let other = other
                .as_ref()
                .ok()
                .and_then(|it| it.find_column(&column.name).ok());
            match other.and_then(|(_, other)| column.merge_column(other)) {
                Some(merged) => *column = merged,
                None => column.can_widen = false,
            }
        }
        // Only an untyped column was compared with all objects.
        column.can_widen = column.is_untyped();
    }
    let keys = source.iterate_objects().map(|object| &object.key);
    PartitionTypes::from_input_names(keys).apply_to_schema(&mut schema);
    Ok(schema)
}

/// Returns `table_schema`, widened as the selection among `rounds` requires.
fn select_schema(
    table_schema: &Schema,
    widened: &Schema,
    rounds: &[RoundOutputs],
) -> Result<Schema> {
    let selected = decode_outputs::<Vec<Schema>>(rounds, SELECTION_ROUND)?.concat();
    Ok(merge_selections(table_schema, widened, &selected))
}

/// Returns `table_schema`, widened to each of `selected`. A column on which they disagree has its type in
/// `widened`, which holds all rows.
fn merge_selections(table_schema: &Schema, widened: &Schema, selected: &[Schema]) -> Schema {
    let mut schema = table_schema.clone();
    for (index, column) in schema.columns.iter_mut().enumerate() {
        let merged = (selected.iter()).try_fold(column.clone(), |merged, it| {
            merged.merge_column(&it.columns[index])
        });
        *column = merged.unwrap_or_else(|| widened.columns[index].clone());
    }
    schema
}

fn compute_extra_buffer_bytes(parts: &[(SourceFile, InputPart)], task_memory_bytes: u64) -> u64 {
    let buffer_bytes = parts.iter().map(|(_, part)| part.buffer_bytes()).max();
    // A thread has room for two tasks of `task_memory_bytes`, unless its worker is small.
    let spare_bytes = match task_memory_bytes {
        ..MIN_PLANNED_BYTES => 0,
        _ => task_memory_bytes / 2,
    };
    let missing_bytes = buffer_bytes.unwrap_or(0).saturating_sub(MIN_BUFFER_BYTES);
    missing_bytes.min(spare_bytes)
}

fn compute_memory_bytes(task: &ImportTask, task_memory_bytes: u64) -> u64 {
    let (ImportTask::Import {
        extra_buffer_bytes, ..
    }
    | ImportTask::Rewrite {
        extra_buffer_bytes, ..
    }) = task
    else {
        return DECODER_MEMORY_BYTES;
    };
    let whole_fragment_bytes = DECODER_MEMORY_BYTES + FRAGMENT_COPY_COUNT * FRAGMENT_BYTES;
    whole_fragment_bytes.min(task_memory_bytes.max(MIN_PLANNED_BYTES)) + extra_buffer_bytes
}

/// Returns the parts of each task, in order. There is one task even if there is no part.
fn group_parts(
    objects: &[SourceFile],
    inspections: Vec<Inspection>,
) -> Vec<Vec<(SourceFile, InputPart)>> {
    let (mut tasks, mut group, mut group_bytes) = (Vec::new(), Vec::new(), 0u64);
    let parts_by_object = inspections
        .into_iter()
        .flat_map(|inspection| inspection.parts);
    for (object, parts) in objects.iter().zip(parts_by_object) {
        // An object of several parts decodes to about a fragment for each, however it compresses.
        let is_shared = parts.len() == 1;
        for part in parts {
            let bytes = if is_shared {
                part.stored_bytes()
            } else {
                u64::MAX
            };
            let is_full = group_bytes.saturating_add(bytes) > MAX_SHARED_TASK_BYTES
                || group.len() == MAX_PARTS_PER_TASK;
            if is_full && !group.is_empty() {
                tasks.push(std::mem::take(&mut group));
                group_bytes = 0;
            }
            group_bytes = group_bytes.saturating_add(bytes);
            group.push((object.clone(), part));
        }
    }
    tasks.push(group);
    tasks
}
