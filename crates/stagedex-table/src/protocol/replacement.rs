//! The rules of a commit that replaces all rows, and the race that each prevents.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | It conflicts with a write of rows after `since_version` | It silently undoes an acknowledged write |
//! | A compaction is no such write | `auto_index` would refuse most replacements |
//! | It has the segments of each current index, as that is now defined | It reverts a concurrent build, or revives a dropped index |
//! | It counts as a restore for open transactions | A build commits an index of the old rows, and an upsert keeps its old matches |

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, IndexSpec, Result};

use crate::{Manifest, NewIndex, NewRows};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    /// The number of the version that `rows` reflect.
    pub since_version: u64,
    /// It has no segments, and no empty fragment.
    pub rows: NewRows,
    /// The `fragment_ids` of their segments are ordinals of the fragments of `rows`.
    pub indexes: Vec<NewIndex>,
}

impl Replacement {
    pub(super) fn find_index(&self, spec: &IndexSpec) -> Option<&NewIndex> {
        self.indexes.iter().find(|index| index.spec == *spec)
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
             undo that; import a source that reflects it, with that or a later since_version",
            self.write_version
        )))
    }
}
