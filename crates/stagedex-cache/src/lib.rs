//! Ranges of immutable files, and objects that are made from them, in memory and on local disk.
//!
//! Content is either **pinned**, and stays until its [`Pin`] is dropped, or cached by a read that
//! missed, and evicted when memory is needed. It enters only through verified reads, and names are
//! immutable, so nothing is ever invalidated. The cache knows nothing of indexes or peers.

mod cache;
mod disk;
mod disk_extent;
mod extents;
mod job_slot;
mod memory;
mod objects;
mod reader;
mod shared;

pub use cache::{Cache, CacheOptions, CacheStatistics, Pin};
pub use job_slot::{JobSlot, WaitCause};
pub use objects::{CreateObject, Object};
pub use reader::{CacheReader, StoreAccess};
pub use shared::Medium;
