//! The amount of work of `verify`.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stagedex_core::{Error, FileRef, Metric, Result};
use stagedex_query::{QueryEngine, VerifyWorkers};
use stagedex_storage::Store;
use stagedex_table::{Manifest, VersionRecord};
use stagedex_verify::{Verification, VerifyOutput, VerifyTask, run_task};
use tokio::runtime::Handle;

use crate::fixture::*;

/// Runs `task`, and returns its output and the number of reads of each path.
fn run_counted_task(
    store: &Store,
    manifest: &Manifest,
    task: &VerifyTask,
) -> (VerifyOutput, BTreeMap<Arc<str>, u32>) {
    let (runtime, read_counts) = (Handle::current(), Mutex::new(BTreeMap::new()));
    let read_object = |file: &FileRef| {
        *read_counts.lock().entry(file.path.clone()).or_default() += 1;
        runtime.block_on(store.read_unverified_object(file))
    };
    let files = store.create_file_source(runtime.clone());
    let output = tokio::task::block_in_place(|| run_task(manifest, task, &files, &read_object));
    (output.unwrap(), read_counts.into_inner())
}

/// Workers that are lost after `remaining_task_count` tasks, like the outputs of the unfinished job.
struct LostWorkers<'a> {
    fixture: &'a Fixture,
    manifest: Arc<Manifest>,
    remaining_task_count: Mutex<usize>,
}

#[async_trait]
impl VerifyWorkers for LostWorkers<'_> {
    async fn run_verify_tasks(
        &self,
        _: &str,
        _: VersionRecord,
        tasks: &[VerifyTask],
    ) -> Result<Vec<VerifyOutput>> {
        let run = |task| {
            let mut count = self.remaining_task_count.lock();
            *count = (count.checked_sub(1)).ok_or_else(|| Error::not_found("no worker"))?;
            Ok(run_counted_task(&self.fixture.store, &self.manifest, task).0)
        };
        tasks.iter().map(run).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outputs_of_workers_outlast_their_loss() {
    let mut fixture = Fixture::new().await;
    // A task has 16 files. With this many, the node waits for the workers without a timeout.
    fixture.append(&generate_rows(0..800), 1).await;
    fixture.build(vec![create_text_spec("words")]).await;
    let manifest = fixture.load_manifest().await;
    // A node loads the latest version in the background, and those reads would be counted too.
    fixture.delete(|_| true).await;
    let verify = async |task_count| {
        let workers = LostWorkers {
            fixture: &fixture,
            manifest: manifest.clone(),
            remaining_task_count: Mutex::new(task_count),
        };
        let store = Store::new(fixture.objects.clone(), fixture.store.environment().clone());
        let engine = QueryEngine::start(store.clone(), create_options(1 << 20));
        let engine = engine.await.unwrap();
        let request = serde_json::json!({"version": manifest.version.number});
        let request = serde_json::from_value(request).unwrap();
        let response = engine.verify_table(TABLE, request, Some(&workers));
        (
            response.await.unwrap().errors,
            store.get_counters().get_count,
        )
    };
    let tasks = Verification::new(manifest.clone()).plan_round().unwrap();
    let worker_task_count = tasks.len() * 4 / 5;
    // An output that is added twice, or never, would fail the comparison with the index.
    let (errors, read_count) = verify(worker_task_count).await;
    assert_eq!(errors, Vec::<String>::new());
    let all_read_count = verify(0).await.1;
    let expected = all_read_count / 10..all_read_count / 2;
    assert!(expected.contains(&read_count), "{read_count}, {expected:?}");

    let fragments = manifest.fragments.to_vec();
    for fragment in fragments.iter().step_by(10) {
        (fixture.damage_file(&fragment.file, |object| object[0] ^= 1)).await;
    }
    assert_eq!(verify(worker_task_count).await.0.len(), 80);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn task_reads_the_directory_of_a_vector_segment_once_for_all_other_files() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..3000), 3000).await;
    fixture.build(vec![create_vector_spec(Metric::L2)]).await;
    let manifest = fixture.load_manifest().await;
    let files = &manifest.indexes[0].segments[0].segment.files;
    assert!(files.len() >= 4, "{files:?}");
    let tasks = Verification::new(manifest.clone()).plan_round().unwrap();
    let (_, read_counts) = run_counted_task(&fixture.store, &manifest, &tasks[0]);
    for file in files {
        // The directory is also checked itself.
        let expected = 1 + u32::from(file.path.ends_with("directory"));
        assert_eq!(read_counts[&file.path], expected, "{}", file.path);
    }
}
