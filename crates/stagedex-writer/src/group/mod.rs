//! Commits the concurrent small writes of a table as one fragment and one version.
//!
//! A group is evaluated in memory, and as a whole again if another row change commits first. It reports
//! no error of a single write: it declines that write. See `journal/group-commit.md`.

mod commit;
mod decoding;
mod evaluation;
mod isolation;
mod linger;
mod lookup_merges;
mod member;
mod owner;
mod stored_rows;

pub use owner::GroupOwner;
