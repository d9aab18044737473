//! The uploads of one attempt, which proceed while it computes or reads.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{RemoteHandle, Shared, try_join_all};
use parking_lot::Mutex;
use stagedex_core::Result;
use tokio::runtime::Handle;

/// The files of an attempt go to different servers. Most tasks end with up to this many.
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;

struct Upload {
    path: Arc<str>,
    result: Shared<RemoteHandle<Result<()>>>,
}

/// Keeps every result, so that no error is lost. Dropping it cancels the unfinished uploads.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<Vec<Upload>>);

impl Uploads {
    pub fn start_upload(
        &self,
        runtime: &Handle,
        path: Arc<str>,
        upload: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let (task, handle) = upload.remote_handle();
        runtime.spawn(task);
        let result = handle.shared();
        self.0.lock().push(Upload { path, result });
    }

    /// Waits until one more upload may start.
    pub async fn wait_for_vacancy(&self) -> Result<()> {
        let count = self.0.lock().len();
        self.wait_for_uploads(|index, _| index + MAX_CONCURRENT_UPLOAD_COUNT == count)
            .await
    }

    /// Waits until each file whose path satisfies `is_needed` is durable.
    pub async fn wait_for_files(&self, is_needed: impl Fn(&str) -> bool) -> Result<()> {
        self.wait_for_uploads(|_, upload| {
            !matches!(upload.result.peek(), Some(Ok(()))) && is_needed(&upload.path)
        })
        .await
    }

    async fn wait_for_uploads(&self, is_needed: impl Fn(usize, &Upload) -> bool) -> Result<()> {
        let mut results = Vec::new();
        for (index, upload) in self.0.lock().iter().enumerate() {
            if is_needed(index, upload) {
                results.push(upload.result.clone());
            }
        }
        try_join_all(results).await.map(drop)
    }
}
