//! The tasks that join the keys of an upsert's source with other rows.
//!
//! A task holds the keys of one group of the source's fragments, and scans its slices for them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{DeletionFile, Error, Fragment, FragmentId, Result, RowAddress};

use crate::FieldPath;

pub const ROW_MATCH_STAGE: &str = "match";

/// The `parameters` of a graph of [`ROW_MATCH_STAGE`].
#[derive(Serialize, Deserialize)]
pub struct MatchParameters {
    /// Their ids are ordinals.
    pub source: Vec<Arc<Fragment>>,
    /// The rows of `source` that another of its rows supersedes, as far as earlier rounds have found.
    pub repeated_rows: RowSet,
    /// Whether the slices are of the source too, so that each key keeps one row.
    pub finds_repeats: bool,
    pub if_greater: Option<String>,
    /// The task fails if a replaced row has a value in one of these.
    pub missing_columns: Vec<FieldPath>,
    /// The number of the version whose rows the round matches.
    pub version: u64,
    /// Set after the first round under `if_greater`. The task then compares each key that it finds
    /// with all of its rows in `version`, and its output overrides those of earlier rounds.
    pub recheck: Option<Recheck>,
}

/// The keys that a task compares besides those of its slices.
#[derive(Default, Serialize, Deserialize)]
pub struct Recheck {
    /// Those of these rows of the source.
    pub source_rows: RowSet,
    /// Those of the rows that were deleted or moved after this version.
    pub previous_version: Option<u64>,
}

/// The `metadata` of a task's output.
#[derive(Default, Serialize, Deserialize)]
pub struct MatchOutput {
    /// The rows of the source that another of its rows supersedes.
    pub repeated: RowSet,
    /// The stored rows that a row of the source replaces.
    pub replaced: RowSet,
    /// The stored rows whose key a recheck skips.
    pub kept: RowSet,
    /// The rows of the source for which the table has an equal or greater row.
    pub skipped: RowSet,
    /// Under `if_greater`, the rows of the source that are greater than a stored row, or that a recheck
    /// does not skip.
    pub applied: RowSet,
}

/// The rows that the commit of an import deletes.
#[derive(Default)]
pub struct MatchedRows {
    /// Of the table.
    pub replaced: RowSet,
    /// Of the source: those that a stored row or another of its rows supersedes.
    pub discarded: RowSet,
}

/// The offsets of rows, by the id of their fragment.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(into = "EncodedRows", try_from = "EncodedRows")]
pub struct RowSet(pub BTreeMap<FragmentId, RoaringBitmap>);

type EncodedRows = Vec<(FragmentId, Bytes)>;

impl RowSet {
    pub fn insert(&mut self, address: RowAddress) {
        let offsets = self.0.entry(address.fragment_id()).or_default();
        offsets.insert(address.offset());
    }

    pub fn contains(&self, address: RowAddress) -> bool {
        let offsets = self.0.get(&address.fragment_id());
        offsets.is_some_and(|it| it.contains(address.offset()))
    }

    pub(crate) fn select_fragments(&self, fragments: &[Arc<Fragment>]) -> Self {
        let find_offsets = |it: &Arc<Fragment>| Some((it.id, self.0.get(&it.id)?.clone()));
        Self(fragments.iter().filter_map(find_offsets).collect())
    }

    pub fn count_rows(&self) -> u64 {
        self.0.values().map(RoaringBitmap::len).sum()
    }

    pub(crate) fn intersect_rows(&self, other: &Self) -> Self {
        let intersect =
            |(id, offsets): (&FragmentId, &RoaringBitmap)| Some((*id, offsets & other.0.get(id)?));
        let rows = self.0.iter().filter_map(intersect);
        Self(
            rows.filter(|it: &(_, RoaringBitmap)| !it.1.is_empty())
                .collect(),
        )
    }

    /// Also removes the fragments that lose their last row.
    pub(crate) fn remove_rows(&mut self, other: &Self) {
        for (id, removed) in &other.0 {
            if let Entry::Occupied(mut entry) = self.0.entry(*id) {
                *entry.get_mut() -= removed;
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
    }

    pub fn add_rows(&mut self, other: Self) {
        for (id, offsets) in other.0 {
            *self.0.entry(id).or_default() |= offsets;
        }
    }
}

impl From<RowSet> for EncodedRows {
    fn from(rows: RowSet) -> Self {
        let encode = |(id, mut offsets): (_, RoaringBitmap)| {
            offsets.optimize();
            (id, DeletionFile::encode_offsets(&offsets))
        };
        rows.0.into_iter().map(encode).collect()
    }
}

impl TryFrom<EncodedRows> for RowSet {
    type Error = Error;

    fn try_from(rows: EncodedRows) -> Result<Self> {
        let decode = |(id, content): (_, Bytes)| {
            let offsets = RoaringBitmap::deserialize_from(&*content);
            Ok((id, offsets.map_err(Error::internal)?))
        };
        rows.into_iter()
            .map(decode)
            .collect::<Result<_>>()
            .map(Self)
    }
}
