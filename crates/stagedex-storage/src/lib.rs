//! Object store access: conditional writes, checksummed files and the start-up probe.
//!
//! A [`Store`] holds two kinds of object. A *record* is small, checks itself, and may be replaced
//! by compare-and-swap. A *file* is immutable, and its [`FileRef`](stagedex_core::FileRef)
//! authenticates every range of it. Every operation retries transient failures, with a timeout
//! for each attempt, and takes time only from the store's `Environment`.
//!
//! ```
//! use stagedex_storage::{Store, WriteOutcome};
//!
//! # #[tokio::main]
//! # async fn main() -> stagedex_core::Result<()> {
//! let store = Store::new_in_memory();
//! let file = store.write_file("data/0", vec!["content".into()]).await?;
//! let outcome = store.create_record("head", &file).await?;
//! assert!(matches!(outcome, WriteOutcome::Applied(_)));
//! assert_eq!(store.create_record("head", &file).await?, WriteOutcome::Refused);
//! assert_eq!(store.read_range(&file, 3..7).await?, "tent");
//! # Ok(())
//! # }
//! ```

mod ascii_headers;
mod checksum;
mod clients;
mod confirmation;
mod content_md5;
mod counters;
mod credentials;
mod deletion;
mod dns_cache;
mod endpoints;
mod error_text;
mod file;
mod hedge;
mod listing;
mod options;
mod placement;
mod probe;
mod read_back;
mod read_window;
mod record;
mod request;
mod retry;
mod shared_probe;
mod source;
mod source_url;
mod store;
mod stripes;
mod table_cache;
mod unreadable;

pub use checksum::{CHECKSUM_BLOCK_SIZE, ChecksumTable, EncodedFile, verify_object};
pub use counters::StoreCounters;
pub use deletion::DeletionFailure;
pub use file::StoreFileSource;
pub use listing::{ObjectInfo, VersionListing};
pub use object_store;
pub use options::{CloudProvider, StoreOptions};
pub use read_back::{READ_BACK_LABEL, VERIFY_WINDOW_BYTES};
pub use record::{ObjectVersion, Payload, Record, RecordChange, WriteOutcome, decode_record};
pub use source::{SourceBucket, SourceBuckets, SourceObject};
pub use source_url::SourceUrl;
pub use store::{HEAD_DIRECTORY, MAX_OBJECT_SIZE, Store};
