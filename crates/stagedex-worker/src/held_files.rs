//! The direct shuffle: intermediate files that stay in the memory of the worker that wrote them.
//!
//! A file that its holder does not deliver counts as damaged, so the leader recomputes it. See
//! `journal/direct-shuffle.md`.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stagedex_build::{BuildScope, Lease, format_held_path};
use stagedex_core::{Error, FileRef, Result, codec};
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::{Head, TableLayout};
use twox_hash::XxHash3_64;

/// The time between two checks of whether a build whose files are held has ended.
const BUILD_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The path of a held file and a range of its content.
type ReadRequest = (Arc<str>, Range<u64>);

/// Carries a request to [`HeldFiles::answer_request`] of another worker.
#[async_trait]
pub trait HolderTransport: Send + Sync + 'static {
    /// Fails, rather than waits, if the worker at `url` is dead, paused or cut off.
    async fn send_request(&self, url: &str, request: Bytes) -> Result<Bytes>;
}

#[derive(Default)]
struct State {
    contents: HashMap<Arc<str>, Bytes>,
    paths_by_build: HashMap<Arc<BuildScope>, Vec<Arc<str>>>,
    size_bytes: u64,
}

/// The files that this worker holds, each until its build has ended.
pub struct HeldFiles {
    url: String,
    store: Store,
    capacity_bytes: u64,
    state: Mutex<State>,
}

impl HeldFiles {
    pub(crate) fn new(url: String, store: Store, capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            url,
            store,
            capacity_bytes,
            state: Mutex::default(),
        })
    }

    /// Returns the size of all held files.
    pub fn get_size_bytes(&self) -> u64 {
        self.state.lock().size_bytes
    }

    /// Holds the concatenation of `chunks`, or returns `None` if it must go to the store.
    pub(crate) fn try_hold_file(
        self: &Arc<Self>,
        lease: &Lease,
        store_path: &str,
        chunks: &[Bytes],
    ) -> Option<FileRef> {
        // A recomputed output is durable, so a build ends however often its workers fail.
        if lease.attempt.generation > 0 {
            return None;
        }
        let length: u64 = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        {
            let mut state = self.state.lock();
            if state.size_bytes + length > self.capacity_bytes {
                return None;
            }
            state.size_bytes += length;
        }
        // The copy drops the spare capacity of `chunks`, which no limit would count.
        let content = Bytes::from(chunks.concat());
        let path = format_held_path(&self.url, store_path);
        let file = EncodedFile::encode(&path, vec![content.clone()], 0).file;
        let mut state = self.state.lock();
        state.contents.insert(file.path.clone(), content);
        let paths = state.paths_by_build.entry(lease.scope.clone()).or_default();
        paths.push(file.path.clone());
        if paths.len() == 1 {
            let release = self.clone().release_after_build(lease.scope.clone());
            self.store.environment().spawn(Box::pin(release));
        }
        Some(file)
    }

    /// It asks the store and not the leader, because a new leader does not know the holders.
    async fn release_after_build(self: Arc<Self>, scope: Arc<BuildScope>) {
        let head_path = TableLayout::new(&scope.table).get_head_path();
        loop {
            self.store.environment().sleep(BUILD_POLL_INTERVAL).await;
            if let Ok(Some(head)) = self.store.read_record::<Head>(&head_path).await
                && head.value.is_closed(scope.transaction)
            {
                break;
            }
        }
        let mut state = self.state.lock();
        for path in state.paths_by_build.remove(&scope).unwrap_or_default() {
            let content = state.contents.remove(&path).unwrap_or_default();
            state.size_bytes -= content.len() as u64;
        }
    }

    /// Returns the buffers whose concatenation is the response: the range, and its checksum.
    pub fn answer_request(&self, request: &[u8]) -> Result<[Bytes; 2]> {
        let (path, range): ReadRequest = codec::decode(request).map_err(Error::invalid_input)?;
        let content = self.state.lock().contents.get(&path).cloned();
        let content = content.ok_or_else(|| Error::unavailable("the worker does not hold it"))?;
        if range.start > range.end || range.end > content.len() as u64 {
            let message = format!("range {range:?} is out of bounds");
            return Err(Error::invalid_input(message));
        }
        let content = content.slice(range.start as usize..range.end as usize);
        let checksum = XxHash3_64::oneshot(&content).to_le_bytes();
        Ok([content, Bytes::copy_from_slice(&checksum)])
    }
}

/// Returns `range` of `file` from its holder at `url`. Every failure is damage of the file.
pub(crate) async fn read_held_range(
    transport: &dyn HolderTransport,
    url: &str,
    file: &FileRef,
    range: Range<u64>,
) -> Result<Bytes> {
    let request: ReadRequest = (file.path.clone(), range);
    let response = transport.send_request(url, codec::encode(&request)).await;
    let response = response.map_err(|error| Error::damaged_file(&file.path, error))?;
    match response.split_last_chunk() {
        Some((content, checksum)) if XxHash3_64::oneshot(content).to_le_bytes() == *checksum => {
            Ok(response.slice_ref(content))
        }
        _ => Err(Error::damaged_file(
            &file.path,
            "the response fails its checksum",
        )),
    }
}
