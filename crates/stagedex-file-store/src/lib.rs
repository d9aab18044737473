//! A single-machine S3-compatible store with atomic conditional writes.
//!
//! A write is on disk, file and directory, before any reader sees it and before it is
//! acknowledged. There is no replication. `docs/format/storage.md` describes the files.

mod anonymous;
mod api;
mod bucket;
mod directory;
mod download;
mod error;
mod key_locks;
mod listing;
mod multipart;
mod object;
mod send_window;
mod server;
mod throttle;
mod upload;

pub use anonymous::{
    AnonymousConnections, ConnectionPermit, MAX_REQUEST_HEAD_BYTES, UnreadConnection,
};
pub use server::{FileStore, FileStoreCounters, FileStoreOptions};

/// The name of the only bucket.
pub const BUCKET_NAME: &str = "stagedex";
