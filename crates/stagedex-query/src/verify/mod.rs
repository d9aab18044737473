//! Checks every file of a version, and that each index holds each row that it covers once.
//!
//! All query nodes read files and list their rows, and the node that got the request compares the
//! lists. Beyond its marks, each thread holds about one file. See `journal/verify.md`.

mod files;
mod marks;
mod rows;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use futures::{FutureExt, TryStreamExt, stream};
use stagedex_core::Result;

use crate::cluster::Peer;
use crate::node::Node;
use crate::snapshot::TableVersion;
use marks::VersionMarks;
pub(crate) use rows::{FileRows, VersionFile};

const MIN_MEMORY_BYTES: u64 = 1 << 30;
/// The object, its content without the checksum table, and what is decoded from it.
const MEMORY_PER_FILE_BYTE: u64 = 3;

/// Returns up to 100 defects of `version`. It fails only if it cannot tell, as in an outage.
pub(crate) async fn verify_version(
    node: &Arc<Node>,
    version: &TableVersion,
) -> Result<Vec<String>> {
    let manifest = version.manifest.clone();
    let mut index_files = Vec::new();
    for (index, entry) in manifest.indexes.iter().enumerate() {
        for (segment, entry) in entry.segments.iter().enumerate() {
            let files = 0..entry.segment.files.len();
            index_files.extend(files.map(|file| VersionFile::Index {
                index,
                segment,
                file,
            }));
        }
    }
    let fragments = Vec::from_iter((0..manifest.fragments.len()).map(VersionFile::Fragment));
    let file_bytes = manifest.iterate_files().map(|file| file.size_bytes).max();
    let memory_bytes = node.get_working_memory_bytes().max(MIN_MEMORY_BYTES);
    let reader_count = memory_bytes / (MEMORY_PER_FILE_BYTE * file_bytes.unwrap_or(0) + 1);
    let reader_count = (reader_count as usize).clamp(1, node.options.thread_count);
    let marks = (node.verify_lane).run(|_| Ok(Arc::new(VersionMarks::new(manifest))));
    let marks = &marks.await?;
    for files in [index_files, fragments] {
        let queue = FileQueue {
            node,
            version,
            marks,
            files: files.into_iter().map(QueuedFile::new).collect(),
            next_index: AtomicUsize::new(0),
            finished_count: AtomicUsize::new(0),
        };
        queue.read_files(reader_count).await?;
    }
    Ok(marks.list_errors())
}

struct QueuedFile {
    file: VersionFile,
    is_started_locally: AtomicBool,
    is_read: AtomicBool,
}

impl QueuedFile {
    fn new(file: VersionFile) -> Self {
        Self {
            file,
            is_started_locally: false.into(),
            is_read: false.into(),
        }
    }
}

/// Nodes take files as fast as they read them. When none is left, this node also reads those that
/// peers have not returned. A slow or lost peer therefore needs no detection, and a defect is
/// reported only if this node finds it too.
struct FileQueue<'a> {
    node: &'a Arc<Node>,
    version: &'a TableVersion,
    marks: &'a Arc<VersionMarks>,
    files: Vec<QueuedFile>,
    next_index: AtomicUsize,
    finished_count: AtomicUsize,
}

impl FileQueue<'_> {
    /// Reads all files, with `reader_count` at once on each node.
    async fn read_files(&self, reader_count: usize) -> Result<()> {
        let peers = self.node.list_healthy_peers();
        let mut readers = stream::FuturesUnordered::new();
        for _ in 0..reader_count {
            readers.push(self.read_locally().boxed());
            readers.extend(peers.iter().map(|peer| self.read_on_peer(peer).boxed()));
        }
        while self.finished_count.load(Relaxed) < self.files.len() {
            readers.try_next().await?;
        }
        Ok(())
    }

    fn take_file(&self) -> Option<&QueuedFile> {
        self.files.get(self.next_index.fetch_add(1, Relaxed))
    }

    async fn read_locally(&self) -> Result<()> {
        for queued in std::iter::from_fn(|| self.take_file()).chain(&self.files) {
            if !queued.is_read.load(Relaxed) && !queued.is_started_locally.swap(true, Relaxed) {
                let rows = (self.node).read_file_rows(self.version.manifest.clone(), queued.file);
                self.finish_file(queued, rows.await).await?;
            }
        }
        Ok(())
    }

    async fn read_on_peer(&self, peer: &Peer) -> Result<()> {
        while let Some(queued) = self.take_file() {
            let rows = (self.node).request_file_rows(peer, self.version, queued.file);
            let Ok(rows) = rows.await else { break };
            self.finish_file(queued, Ok(rows)).await?;
        }
        Ok(())
    }

    async fn finish_file(&self, queued: &QueuedFile, rows: Result<FileRows>) -> Result<()> {
        if !queued.is_read.swap(true, Relaxed) {
            let (marks, file) = (self.marks.clone(), queued.file);
            (self
                .node
                .verify_lane
                .run(move |_| marks.add_file(file, rows)))
            .await?;
            self.finished_count.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}
