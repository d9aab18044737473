//! The check of the stored copy of every file that a build is about to publish.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stagedex_core::{
    DerivedFile, Error, ErrorKind, FileRef, Result, Stage, TaskOutput, codec, split_by_bytes,
};
use stagedex_storage::{Store, VERIFY_WINDOW_BYTES};
use stagedex_table::{Change, Compaction, TableLayout};

use crate::protocol::FILE_CHECK_STAGE;
use crate::retry::retry_until_available;
use crate::term::Term;
use crate::unlogged_job::UnloggedJob;
use crate::{AttemptControl, BuildScope, Lease};

const MAX_CONCURRENT_FILE_CHECKS: usize = 128;

/// The bytes that one task of a worker verifies.
const TASK_BYTES: u64 = 64 << 20;
/// One request takes about as long as the transfer of this many bytes.
const REQUEST_COST_BYTES: u64 = 4 << 20;

fn list_files(change: &Change) -> BTreeSet<&FileRef> {
    let mut files = BTreeSet::new();
    let mut derived_files = Vec::<&DerivedFile>::new();
    match change {
        Change::Build(indexes) => {
            for index in indexes {
                derived_files.extend(index.derived_files.iter().map(|(_, file)| file));
            }
        }
        Change::AutoIndex(updates) => {
            for update in updates {
                derived_files.extend(update.derived_files.iter().map(|(_, file)| file));
            }
        }
        Change::Append(rows) | Change::Compact(Compaction { rows, .. }, _) => {
            files.extend(rows.fragments.iter().map(|fragment| &fragment.file));
            derived_files.extend(rows.fragments.iter().flat_map(|f| &f.derived_files));
        }
        _ => {}
    }
    files.extend(
        change
            .list_new_segments()
            .into_iter()
            .flat_map(|segment| &segment.files),
    );
    if let Change::Compact(compaction, change) = change {
        files.extend(compaction.deletions.iter().map(|deletions| &deletions.file));
        files.extend(list_files(change));
    }
    files.extend(derived_files.into_iter().map(|derived| &derived.file));
    files
}

/// Remembers the files that were intact, so that the workers read each only once.
#[derive(Default)]
pub(crate) struct FinalFiles {
    verified_paths: BTreeSet<Arc<str>>,
}

impl FinalFiles {
    /// Returns an error for each damaged file of `change`. The leader verifies the content of the
    /// build's own files, smallest first, up to `max_verified_bytes` in total, and the workers that
    /// of the others. Of a file that is already published or verified, only the size is checked.
    pub async fn find_damaged_files(
        &mut self,
        term: &Term,
        scope: &BuildScope,
        change: &Change,
    ) -> Result<Vec<Error>> {
        let layout = TableLayout::new(&scope.table);
        let mut files = Vec::from_iter(list_files(change));
        files.sort_by_key(|file| file.size_bytes);
        let (mut checks, mut worker_files, mut own_bytes) = (Vec::new(), Vec::new(), 0);
        for &file in &files {
            let is_own = layout.is_file_of(&file.path, scope.transaction);
            own_bytes += if is_own { file.size_bytes } else { 0 };
            let reads_content = is_own && own_bytes <= term.options.max_verified_bytes;
            if is_own && !reads_content && !self.verified_paths.contains(&file.path) {
                worker_files.push(file);
            } else {
                checks.push(find_damage(&term.store, file, reads_content).boxed());
            }
        }
        let checks = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_FILE_CHECKS);
        let (damage, mut errors): (Vec<Option<Error>>, _) = try_join(
            checks.try_collect(),
            verify_on_workers(term, scope, &worker_files),
        )
        .await?;
        errors.extend(damage.into_iter().flatten());
        self.verified_paths
            .extend(files.iter().map(|file| file.path.clone()));
        for error in &errors {
            if let ErrorKind::DamagedFile { path } = &error.kind {
                self.verified_paths.remove(&**path);
            }
        }
        Ok(errors)
    }
}

async fn verify_on_workers(
    term: &Term,
    scope: &BuildScope,
    files: &[&FileRef],
) -> Result<Vec<Error>> {
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let groups = split_by_bytes(files, TASK_BYTES, |file| {
        file.size_bytes.max(REQUEST_COST_BYTES)
    });
    let job = UnloggedJob {
        scope: scope.clone(),
        stage: Stage {
            name: FILE_CHECK_STAGE.into(),
            priority: u8::MAX,
        },
        parameters: Default::default(),
        tasks: Vec::from_iter(groups.map(|files| (codec::encode(&files), VERIFY_WINDOW_BYTES))),
    };
    let mut errors = Vec::new();
    for output in job.run_tasks(term).await? {
        errors.extend(codec::decode::<Vec<Error>>(&output)?);
    }
    Ok(errors)
}

/// Runs a worker's task for which [`Lease::is_file_check`] is true.
pub async fn run_file_check(
    store: &Store,
    lease: &Lease,
    control: &AttemptControl,
) -> Result<TaskOutput> {
    let (mut errors, _transfer) = (Vec::new(), control.track_transfer());
    for file in codec::decode::<Vec<FileRef>>(&lease.assignment.task.parameters)? {
        let result = store.verify_file(&file, || control.record_progress()).await;
        errors.extend(extract_damage(result)?);
    }
    Ok(TaskOutput {
        metadata: codec::encode(&errors),
        ..TaskOutput::default()
    })
}

async fn find_damage(store: &Store, file: &FileRef, reads_content: bool) -> Result<Option<Error>> {
    let check = || check_file(store, file, reads_content);
    extract_damage(retry_until_available(store.environment(), check).await)
}

fn extract_damage(result: Result<()>) -> Result<Option<Error>> {
    match result {
        Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => Ok(Some(error)),
        result => result.map(|()| None),
    }
}

async fn check_file(store: &Store, file: &FileRef, reads_content: bool) -> Result<()> {
    if reads_content {
        return store.read_file(file).await.map(drop);
    }
    let cause = match store.get_object_info(&file.path).await? {
        Some(info) if info.size_bytes == file.size_bytes => return Ok(()),
        Some(info) => format!(
            "it has {} bytes, expected {}",
            info.size_bytes, file.size_bytes
        ),
        None => "it does not exist".into(),
    };
    Err(Error::damaged_file(&file.path, cause))
}
