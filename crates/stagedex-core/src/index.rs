//! Index definitions and the segments that a build produces.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Error, FileRef, FragmentId, Result};

/// The `tokenizer_version` of a new text index.
pub const TOKENIZER_VERSION: u32 = 5;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// Squared Euclidean distance.
    #[default]
    L2,
    /// One minus the cosine similarity.
    Cosine,
    /// One minus the inner product.
    Dot,
}

/// The codes that a vector search scans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum QuantizerKind {
    /// Product quantization, with trained codebooks.
    Pq,
    /// RaBitQ: a fixed grid after a random rotation.
    Rabitq,
}

/// The recall@10 that the default search parameters of a vector index must reach.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct TargetRecall(f64);

impl TryFrom<f64> for TargetRecall {
    type Error = Error;

    fn try_from(recall: f64) -> Result<Self> {
        if recall > 0.0 && recall <= 1.0 {
            return Ok(Self(recall));
        }
        Err(Error::invalid_input(format!(
            "target_recall must be greater than 0 and at most 1, but is {recall}"
        )))
    }
}

impl From<TargetRecall> for f64 {
    fn from(recall: TargetRecall) -> Self {
        recall.0
    }
}

/// The value is neither NaN nor zero, so equal values have equal bits.
impl Eq for TargetRecall {}

impl Hash for TargetRecall {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.to_bits().hash(state);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexSpec {
    pub name: String,
    pub kind: IndexKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IndexKind {
    Vector {
        column: String,
        metric: Metric,
        partition_count: Option<u32>,
        /// Has no effect on a build.
        quantizer: Option<QuantizerKind>,
        /// `None` selects the default.
        target_recall: Option<TargetRecall>,
    },
    Text {
        columns: Vec<String>,
        /// The name of a tokenizer; `None` selects the default.
        tokenizer: Option<String>,
        positions: bool,
        /// The revision of the tokenizers. An index keeps it until it is rebuilt.
        tokenizer_version: u32,
    },
    Scalar {
        column: String,
    },
}

impl IndexKind {
    /// Returns the columns that the index reads, apart from the key.
    pub fn columns(&self) -> &[String] {
        match self {
            Self::Vector { column, .. } | Self::Scalar { column } => std::slice::from_ref(column),
            Self::Text { columns, .. } => columns,
        }
    }

    /// Returns the metric of a vector index.
    pub fn metric(&self) -> Option<Metric> {
        match self {
            Self::Vector { metric, .. } => Some(*metric),
            _ => None,
        }
    }

    /// Returns the name of the tokenizer of a text index.
    pub fn tokenizer(&self) -> Option<&str> {
        match self {
            Self::Text { tokenizer, .. } => Some(tokenizer.as_deref().unwrap_or("default")),
            _ => None,
        }
    }

    /// Whether this is a text index with all of `text_columns`, and with positions if `is_phrase`.
    pub fn can_search_text(&self, text_columns: &[String], is_phrase: bool) -> bool {
        matches!(self, Self::Text { columns, positions, .. }
            if (*positions || !is_phrase) && text_columns.iter().all(|name| columns.contains(name)))
    }
}

/// Maps the fragment ordinals in a segment's files to fragment ids. The default is the identity.
///
/// A build of committed fragments uses their ids as ordinals. A writer numbers its new fragments
/// from `first_new_ordinal`, and the commit that assigns their ids sets `shift`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FragmentIdMap {
    pub first_new_ordinal: u32,
    /// Added to `first_new_ordinal` and to every higher ordinal.
    pub shift: u32,
}

impl FragmentIdMap {
    /// An ordinal that is out of range gives `FragmentId::MAX`, which no fragment has.
    pub fn get_fragment_id(self, ordinal: u32) -> FragmentId {
        if ordinal < self.first_new_ordinal {
            return ordinal;
        }
        ordinal.saturating_add(self.shift)
    }

    /// Returns `None` if no ordinal maps to `id`.
    pub fn find_ordinal(self, id: FragmentId) -> Option<u32> {
        if id < self.first_new_ordinal {
            return Some(id);
        }
        let ordinal = id.checked_sub(self.shift)?;
        (ordinal >= self.first_new_ordinal).then_some(ordinal)
    }
}

/// The result of one task graph: an index of the rows of whole fragments.
///
/// It holds the rows that were live when it was planned; queries mask rows deleted since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub fragment_ids: RoaringBitmap,
    /// Every file that a search needs. A file, such as a trained model, may belong to several
    /// segments.
    pub files: Vec<FileRef>,
    /// Defined by the index type.
    pub metadata: Bytes,
    /// The row shard that the segment was built for.
    pub shard_index: u32,
    pub fragment_id_map: FragmentIdMap,
}

impl Hash for Segment {
    /// Omits `fragment_ids`, since `RoaringBitmap` does not implement `Hash`.
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.files, &self.metadata).hash(state);
    }
}

/// What query nodes hold of an index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueryBytes {
    pub resident_bytes: u64,
    /// The segments' files that are read by ranges.
    pub range_bytes: u64,
    /// The files that belong to fragments, which a rebuild does not replace.
    pub derived_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_in_the_gap_of_a_map_have_no_ordinal() {
        let map = FragmentIdMap {
            first_new_ordinal: 2,
            shift: 3,
        };
        assert_eq!(
            [0, 1, 2, 3].map(|ordinal| map.get_fragment_id(ordinal)),
            [0, 1, 5, 6]
        );
        let ordinals = [1, 2, 4, 5].map(|id| map.find_ordinal(id));
        assert_eq!(ordinals, [Some(1), None, None, Some(2)]);
    }
}
