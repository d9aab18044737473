//! Fragments of small rows, and the tasks that write them: those of imports and of compaction.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use stagedex_build::{ImportMode, ImportPlanner, ImportRequest, Lease, RoundOutputs};
use stagedex_core::{
    DerivedFile, Error, Fragment, FragmentSlice, Result, RowAddress, Schema, Stage, TaskAssignment,
    TaskGraph, TaskOutput, TaskSpec, codec,
};
use stagedex_storage::Store;
use stagedex_table::{Manifest, NewFragment, NewRows};

/// A key, and a value that no other row has.
pub type Row = (u8, u64);

/// A task writes its rows as two fragments if it has more than this many.
const MAX_UNSPLIT_ROW_COUNT: usize = 20;
const IMPORT_TASK_ROW_COUNT: u32 = 100;
/// A fragment has a size for each column that a test may add. A commit ignores the excess.
const MAX_COLUMN_COUNT: usize = 32;

pub(crate) fn generate_rows(store: &Store, row_count: u32) -> Vec<Row> {
    let first_value = store.environment().generate_random() / 2;
    (first_value..)
        .take(row_count as usize)
        .map(|value| (0, value))
        .collect()
}

pub(crate) async fn write_fragment(store: &Store, path: &str, rows: &[Row]) -> Result<NewFragment> {
    let mut column_bytes = vec![rows.len() as u64 * 8; 2];
    column_bytes.resize(MAX_COLUMN_COUNT, 0);
    Ok(NewFragment {
        file: store.write_file(path, vec![codec::encode(rows)]).await?,
        row_count: rows.len() as u32,
        column_bytes,
        key_range: None,
        has_sorted_keys: false,
        derived_files: Vec::new(),
    })
}

/// Returns the addresses of the rows of `slice` that are not deleted.
pub async fn list_live_rows(store: &Store, slice: &FragmentSlice) -> Result<Vec<RowAddress>> {
    let fragment = &slice.fragment;
    store.read_file(&fragment.file).await?;
    let mut offsets: Vec<u32> = slice.offsets.clone().collect();
    let deleted = store.read_deleted_offsets(fragment).await?;
    offsets.retain(|&offset| !deleted.contains(offset));
    let create_address = |offset| RowAddress::new(fragment.id, offset);
    Ok(offsets.into_iter().map(create_address).collect())
}

/// Returns the live rows of `fragment` with their offsets.
pub async fn read_fragment(store: &Store, fragment: &Arc<Fragment>) -> Result<Vec<(u32, Row)>> {
    let rows: Vec<Row> = codec::decode(&store.read_file(&fragment.file).await?)?;
    let addresses = list_live_rows(store, &fragment.clone().into()).await?;
    let offsets = addresses.iter().map(|address| address.offset());
    Ok(offsets
        .map(|offset| (offset, rows[offset as usize]))
        .collect())
}

/// Returns the live rows of `manifest` in ascending order.
pub async fn read_rows(store: &Store, manifest: &Manifest) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for fragment in &manifest.fragments {
        let live_rows = read_fragment(store, fragment).await?;
        rows.extend(live_rows.iter().map(|(_, row)| row));
    }
    rows.sort_unstable();
    Ok(rows)
}

/// Runs a task of an import or of a compaction.
pub(crate) async fn run_fragment_task(store: &Store, lease: &Lease) -> Result<TaskOutput> {
    let mut output = TaskOutput::default();
    let mut rows = generate_rows(store, IMPORT_TASK_ROW_COUNT * u32::from(lease.is_import()));
    if let Ok(value) = codec::decode(&lease.assignment.task.parameters) {
        rows = Vec::from_iter((1..=IMPORT_TASK_ROW_COUNT as u8).map(|key| (key, value)));
    }
    let slices = &lease.assignment.slices;
    let reads = Vec::from_iter(
        slices
            .iter()
            .map(|slice| read_fragment(store, &slice.fragment)),
    );
    for (slice, live_rows) in slices.iter().zip(try_join_all(reads).await?) {
        for (offset, row) in live_rows {
            output.rows += RowAddress::new(slice.fragment.id, offset).into();
            rows.push(row);
        }
    }
    // Attempts split differently, as those of workers with different memory do.
    let random_count = store.environment().generate_random() as usize % 4;
    let chunk_length = MAX_UNSPLIT_ROW_COUNT.max(rows.len().div_ceil(2) + random_count);
    let mut fragments = Vec::new();
    for rows in rows.chunks(chunk_length) {
        let path = lease.get_file_path(&format!("{}-data", fragments.len()));
        fragments.push(write_fragment(store, &path, rows).await?);
    }
    output.files = fragments
        .iter()
        .map(|fragment| fragment.file.clone())
        .collect();
    output.metadata = codec::encode_stored(&fragments);
    Ok(output)
}

/// Writes one derived file for all fragments of the task, which lists their paths.
pub(crate) async fn run_key_lookup_task(store: &Store, lease: &Lease) -> Result<TaskOutput> {
    let slices = &lease.assignment.slices;
    let paths = Vec::from_iter(slices.iter().map(|slice| &slice.fragment.file.path));
    let file = store
        .write_file(&lease.get_file_path("keys"), vec![codec::encode(&paths)])
        .await?;
    let mut output = TaskOutput::default();
    for FragmentSlice { fragment, offsets } in slices {
        let derived = DerivedFile {
            column_id: lease.assignment.schema.columns[0].id,
            encoding: "keys".into(),
            offsets: offsets.clone(),
            file: file.clone(),
        };
        output.derived_files.push((fragment.id, derived));
        output.rows += fragment.compute_live_checksum();
    }
    output.files.push(file);
    Ok(output)
}

/// Takes `source` as a number of tasks, each of which generates 100 rows. In an upsert, they have the keys
/// 1 to 100, and the value 500 plus the index of their task.
pub(crate) struct FakeImportPlanner;

impl ImportPlanner for FakeImportPlanner {
    fn authorize_request(&self, _: &ImportRequest) -> Result<()> {
        Ok(())
    }

    fn plan_round(
        &self,
        request: &ImportRequest,
        _: &Schema,
        rounds: &[RoundOutputs],
        _: u64,
    ) -> Result<Option<TaskGraph>> {
        let task = TaskSpec {
            stage: 0,
            dependencies: Vec::new(),
            rows: 0..0,
            range_index: 0,
            memory_bytes: 0,
            parameters: Bytes::new(),
        };
        let mut graph = TaskGraph {
            parameters: Bytes::new(),
            stages: vec![Stage {
                name: "import".into(),
                priority: 0,
            }],
            tasks: vec![task; request.source.parse().map_err(Error::invalid_input)?],
            segment_count: 1,
            model_task: None,
        };
        if request.mode == ImportMode::Upsert {
            for (value, task) in (500_u64..).zip(&mut graph.tasks) {
                task.parameters = codec::encode(&value);
            }
        }
        Ok(rounds.is_empty().then_some(graph))
    }

    fn list_inputs(&self, _: &TaskAssignment) -> Vec<String> {
        vec!["the generated rows".into()]
    }

    fn collect_rows(&self, schema: &Schema, rounds: &[RoundOutputs]) -> Result<NewRows> {
        let mut fragments = Vec::new();
        for output in rounds.iter().flatten() {
            fragments.extend(codec::decode_stored::<Vec<NewFragment>>(&output.metadata)?);
        }
        Ok(NewRows {
            schema: schema.clone(),
            fragments,
            segments: Vec::new(),
        })
    }
}
