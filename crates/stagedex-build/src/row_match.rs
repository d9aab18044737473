//! The tasks that join the keys of an upsert's source with other rows.
//!
//! A task holds the keys of one group of the source's fragments, and scans its slices for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{DeletionFile, Error, Fragment, FragmentId, Result, RowAddress};

pub const ROW_MATCH_STAGE: &str = "match";

/// The `parameters` of a graph of [`ROW_MATCH_STAGE`].
#[derive(Serialize, Deserialize)]
pub struct MatchParameters {
    /// Their ids are ordinals.
    pub source: Vec<Arc<Fragment>>,
    /// The rows of `source` that earlier rounds have discarded. They replace nothing.
    pub discarded_rows: RowSet,
    /// Whether the slices are of the source too, so that each key keeps one row.
    pub finds_repeats: bool,
    pub if_greater: Option<String>,
    /// The task fails if a replaced row has a value in one of these.
    pub missing_columns: Vec<String>,
}

/// The `metadata` of a task's output, or the union of several.
#[derive(Default, Serialize, Deserialize)]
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
