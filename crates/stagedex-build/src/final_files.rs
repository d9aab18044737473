//! The leader's announcement and check of the files that a build is about to publish.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stagedex_core::{Error, ErrorKind, FileRef, Result};
use stagedex_storage::Store;
use stagedex_table::TableLayout;

use crate::retry::retry_until_available;
use crate::scheduler::BuildKey;
use crate::term::Term;
use crate::{BuildScope, CommitHook};

const MAX_CONCURRENT_FILE_CHECKS: usize = 128;
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);

/// Passes each final file and finished segment of a running build to `hook` once. It waits while
/// the build is deferred, whose files would only compete with those of the build that commits.
pub(crate) async fn announce_final_files(
    term: &Term,
    scope: &BuildScope,
    key: BuildKey,
    hook: Option<&dyn CommitHook>,
) -> Infallible {
    let Some(hook) = hook else {
        return std::future::pending().await;
    };
    let (mut known_files, mut known_segments) = (BTreeSet::new(), BTreeSet::new());
    loop {
        term.environment.sleep(ANNOUNCEMENT_INTERVAL).await;
        let listing = term.dispatcher.inspect(|scheduler| {
            let logged = scheduler
                .get_logged_build(key)
                .filter(|_| !scheduler.is_deferred(key))?;
            Some((logged.list_segments(), logged.list_final_files()))
        });
        let (mut segments, mut files) = listing.unwrap_or_default();
        segments.retain(|(_, segment)| known_segments.insert(segment.files.clone()));
        known_files.extend(segments.iter().flat_map(|(_, it)| it.files.iter().cloned()));
        for (_, files) in &mut files {
            files.retain(|file| known_files.insert(file.clone()));
        }
        files.retain(|(_, files)| !files.is_empty());
        hook.announce_files(scope, segments, files).await;
    }
}

/// Returns an error for each of `files` that is missing or has the wrong size. It also verifies
/// the content of the build's own files, smallest first, up to `max_verified_bytes` in total.
pub(crate) async fn find_damaged_files(
    store: &Store,
    scope: &BuildScope,
    files: BTreeSet<&FileRef>,
    max_verified_bytes: u64,
) -> Result<Vec<Error>> {
    let layout = TableLayout::new(&scope.table);
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|file| file.size_bytes);
    let (mut checks, mut own_bytes) = (Vec::new(), 0);
    for file in files {
        let is_own = layout.is_file_of(&file.path, scope.transaction);
        own_bytes += if is_own { file.size_bytes } else { 0 };
        let reads_content = is_own && own_bytes <= max_verified_bytes;
        checks.push(find_damage(store, file, reads_content).boxed());
    }
    let checks = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_FILE_CHECKS);
    let damage: Vec<Option<Error>> = checks.try_collect().await?;
    Ok(damage.into_iter().flatten().collect())
}

async fn find_damage(store: &Store, file: &FileRef, reads_content: bool) -> Result<Option<Error>> {
    let check = || check_file(store, file, reads_content);
    match retry_until_available(store.environment(), check).await {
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
