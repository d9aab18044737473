//! The rules of a commit that replaces all rows, and the race that each prevents.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | Without a [`Resolution`], it conflicts with a write of rows after `since_version` | It silently undoes an acknowledged write |
//! | A compaction is no such write | `auto_index` would refuse most replacements |
//! | With a resolution, it is stale after any change of rows that this omits | It undoes that write, or loses the rows that a compaction moved |
//! | Its transaction then holds all versions from `since_version` on | Cleanup deletes the writes that it must resolve |
//! | It has the segments of each current index, as that is now defined | It reverts a concurrent build, or revives a dropped index |
//! | It counts as a restore for open transactions | A build commits an index of the old rows, and an upsert keeps its old matches |

use serde::{Deserialize, Serialize};
use stagedex_core::{DeletionFile, Error, FragmentId, IndexSpec, Result, Segment};

use crate::{Head, Manifest, NewIndex, NewRows};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    /// The number of the version that `rows` reflect.
    pub since_version: u64,
    /// It has no segments, and no empty fragment.
    pub rows: NewRows,
    /// The `fragment_ids` of their segments are ordinals of the fragments of `rows`.
    pub indexes: Vec<NewIndex>,
    /// Set under `if_greater`.
    #[serde(default)]
    pub resolution: Option<Box<Resolution>>,
}

/// The stored rows that a replacement keeps, and those of its own that it discards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Resolution {
    /// The number of the version whose rows were compared. If rows have changed since, the response is
    /// [`crate::CommitResponse::Stale`].
    pub evaluated_version: u64,
    /// The fragments that stay, in ascending order.
    pub kept_ids: Vec<FragmentId>,
    /// As in [`crate::RowUpdate`], for the kept fragments and the new ones.
    pub deletions: Vec<(FragmentId, DeletionFile)>,
    /// The id that `deletions` give the first new fragment. Only previews need it.
    #[serde(default)]
    pub first_new_id: Option<FragmentId>,
    /// The segments of the kept fragments.
    pub indexes: Vec<NewIndex>,
}

/// What a [`Resolution`] must know about the writes of a version, and what its rows do not show.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteDetails {
    pub delete_filters: Vec<String>,
    /// The columns that some write did not raise when it replaced a row of its own group.
    pub unraised_columns: Vec<String>,
    /// The sources of a compaction, in the order of their rows. The leader sets it.
    #[serde(default)]
    pub compacted_ids: Vec<FragmentId>,
}

impl Replacement {
    pub(super) fn find_index(&self, spec: &IndexSpec) -> Option<&NewIndex> {
        self.indexes.iter().find(|index| index.spec == *spec)
    }

    pub fn iterate_kept_indexes(&self) -> impl Iterator<Item = &NewIndex> {
        self.resolution.iter().flat_map(|it| &it.indexes)
    }

    pub(super) fn iterate_kept_segments(&self) -> impl Iterator<Item = &Segment> {
        self.iterate_kept_indexes().flat_map(|it| &it.segments)
    }

    /// Fails with `Conflict` if no further work can let it commit after `latest`.
    pub(super) fn check_conflict(&self, latest: &Manifest) -> Result<()> {
        match self.resolution {
            Some(_) => Ok(()),
            None => latest.check_replacement(self.since_version),
        }
    }
}

impl Manifest {
    /// Fails with `Conflict` if a replacement of the rows of `since_version` would undo a write.
    pub fn check_replacement(&self, since_version: u64) -> Result<()> {
        if self.write_version <= since_version {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "version {} wrote rows after since_version {since_version}, and the replacement would \
             undo that; import a source that reflects it, with that or a later since_version, or \
             set if_greater",
            self.write_version
        )))
    }
}

impl Head {
    /// Returns the serial of `since_version`, or of the latest version if that is earlier. Fails with
    /// `Conflict` unless all versions from there on are retained.
    pub(super) fn resolve_since_serial(&self, since_version: u64) -> Result<u64> {
        let mut version = self.get_latest()?.id;
        version.number = version.number.min(since_version);
        if version.serial() >= self.expiry_serial {
            return Ok(version.serial());
        }
        Err(Error::conflict(format!(
            "since_version {since_version} has expired, so if_greater cannot resolve the later \
             writes; import a newer source, and raise --version-retention"
        )))
    }
}
