//! The check of the stored copy of every file that a build is about to publish.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stagedex_core::{Error, ErrorKind, FileRef, Result, Stage, TaskOutput, codec, split_by_bytes};
use stagedex_storage::{Store, VERIFY_WINDOW_BYTES};
use stagedex_table::{Change, TableLayout};
use tokio::sync::{Mutex, Notify};

use crate::protocol::{FILE_CHECK_STAGE, is_intermediate_file};
use crate::retry::retry_until_available;
use crate::term::Term;
use crate::unlogged_job::UnloggedJob;
use crate::{AttemptControl, BuildScope, Lease};

const MAX_CONCURRENT_FILE_CHECKS: usize = 128;
/// The size of a file is not checked again for this long. A large build has tens of thousands of files,
/// and writers wait during its last check.
pub(crate) const CHECK_VALIDITY: Duration = Duration::from_secs(60);

/// The bytes that one task of a worker verifies.
const TASK_BYTES: u64 = 64 << 20;
/// One request takes about as long as the transfer of this many bytes.
const REQUEST_COST_BYTES: u64 = 4 << 20;

/// The stored files that a build has verified.
///
/// The workers verify index files while the build runs. They verify rewritten or imported rows only after
/// the last task, because damage to those could not be repaired by another build.
#[derive(Default)]
pub(crate) struct FinalFiles {
    accepted: parking_lot::Mutex<AcceptedFiles>,
    file_accepted: Notify,
    /// When each verified file was last found. A check holds the lock, so that no file is read twice.
    check_times: Mutex<BTreeMap<Arc<str>, Duration>>,
}

#[derive(Default)]
struct AcceptedFiles {
    paths: BTreeSet<Arc<str>>,
    unchecked_files: Vec<FileRef>,
}

impl FinalFiles {
    /// `output` is that of an accepted task of an index.
    pub fn add_output(&self, output: &TaskOutput) {
        let derived_files = output.derived_files.iter().map(|(_, it)| &it.file);
        let mut accepted = self.accepted.lock();
        for file in output.files.iter().chain(derived_files) {
            if !is_intermediate_file(&file.path) && accepted.paths.insert(file.path.clone()) {
                accepted.unchecked_files.push(file.clone());
            }
        }
        self.file_accepted.notify_one();
    }

    /// Returns the accepted files once they have `min_bytes`.
    fn take_unchecked_files(&self, min_bytes: u64) -> Option<Vec<FileRef>> {
        let files = &mut self.accepted.lock().unchecked_files;
        let size_bytes: u64 = files.iter().map(|file| file.size_bytes).sum();
        (size_bytes >= min_bytes).then(|| std::mem::take(files))
    }

    /// Verifies the files of [`Self::add_output`]. It leaves any error to [`Self::find_damaged_files`].
    pub async fn verify_accepted_files(&self, term: &Term, scope: &BuildScope) -> Infallible {
        let layout = TableLayout::new(&scope.table);
        loop {
            self.file_accepted.notified().await;
            let Some(files) = self.take_unchecked_files(term.options.min_early_check_bytes) else {
                continue;
            };
            let mut check_times = self.check_times.lock().await;
            let files = Vec::from_iter(files.iter().filter(|file| {
                layout.is_file_of(&file.path, scope.transaction)
                    && !check_times.contains_key(&file.path)
            }));
            if let Ok(errors) = verify_on_workers(term, scope, &files).await {
                record_checks(&mut check_times, term.environment.now(), &files, &errors);
            }
        }
    }

    /// Makes the next check read the content of every file again.
    pub async fn discard_checks(&self) {
        self.check_times.lock().await.clear();
    }

    /// Returns an error for each damaged file of `change`. The leader verifies the content of the
    /// build's own files, smallest first, up to `max_verified_bytes` in total, and the workers that
    /// of the others. Of a file that is already published or verified, only the size is checked.
    pub async fn find_damaged_files(
        &self,
        term: &Term,
        scope: &BuildScope,
        change: &Change,
    ) -> Result<Vec<Error>> {
        let mut check_times = self.check_times.lock().await;
        let (layout, now) = (TableLayout::new(&scope.table), term.environment.now());
        let mut files = Vec::from_iter(change.list_files());
        files.sort_by_key(|file| file.size_bytes);
        let (mut checks, mut worker_files, mut own_bytes) = (Vec::new(), Vec::new(), 0);
        files.retain(|&file| {
            let is_own = layout.is_file_of(&file.path, scope.transaction);
            own_bytes += if is_own { file.size_bytes } else { 0 };
            let reads_content = is_own && own_bytes <= term.options.max_verified_bytes;
            match check_times.get(&file.path) {
                None if is_own && !reads_content => worker_files.push(file),
                Some(&time) if !reads_content && now < time + CHECK_VALIDITY => return false,
                _ => checks.push(find_damage(&term.store, file, reads_content).boxed()),
            }
            true
        });
        let checks = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_FILE_CHECKS);
        let (damage, mut errors): (Vec<Option<Error>>, _) = try_join(
            checks.try_collect(),
            verify_on_workers(term, scope, &worker_files),
        )
        .await?;
        errors.extend(damage.into_iter().flatten());
        record_checks(&mut check_times, term.environment.now(), &files, &errors);
        Ok(errors)
    }
}

fn record_checks(
    check_times: &mut BTreeMap<Arc<str>, Duration>,
    now: Duration,
    files: &[&FileRef],
    errors: &[Error],
) {
    check_times.extend(files.iter().map(|file| (file.path.clone(), now)));
    for error in errors {
        if let ErrorKind::DamagedFile { path } = &error.kind {
            check_times.remove(&**path);
        }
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
