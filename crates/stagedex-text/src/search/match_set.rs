//! The documents of one part that a search still has to consider.

use std::ops::Range;

use stagedex_index::Prefilter;

use super::document_set::DocumentSet;
use super::source::SelectiveFilter;

/// A set with at most one in this many documents is a list, whose cost does not depend on the part's size.
pub const SPARSE_DIVISOR: u32 = 256;

pub enum MatchSet {
    /// `documents` ascend, and are below `capacity`.
    Sparse {
        documents: Vec<u32>,
        capacity: u32,
    },
    Dense {
        documents: DocumentSet,
        count: u32,
    },
}

impl From<DocumentSet> for MatchSet {
    fn from(documents: DocumentSet) -> Self {
        let (count, capacity) = (documents.count_documents(), documents.capacity());
        if count > capacity / SPARSE_DIVISOR {
            return Self::Dense { documents, count };
        }
        let documents = documents.list_documents();
        Self::Sparse {
            documents,
            capacity,
        }
    }
}

impl MatchSet {
    /// `documents` ascend, and are below `capacity`.
    pub fn from_list(documents: Vec<u32>, capacity: u32) -> Self {
        let count = documents.len() as u32;
        if count > capacity / SPARSE_DIVISOR {
            let documents = DocumentSet::from_documents(capacity, documents);
            return Self::Dense { documents, count };
        }
        Self::Sparse {
            documents,
            capacity,
        }
    }

    pub fn into_bitmap(self) -> DocumentSet {
        match self {
            Self::Sparse {
                documents,
                capacity,
            } => DocumentSet::from_documents(capacity, documents),
            Self::Dense { documents, .. } => documents,
        }
    }

    pub fn count_documents(&self) -> u32 {
        match self {
            Self::Sparse { documents, .. } => documents.len() as u32,
            Self::Dense { count, .. } => *count,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count_documents() == 0
    }

    pub fn as_list(&self) -> Option<&[u32]> {
        match self {
            Self::Sparse { documents, .. } => Some(documents),
            Self::Dense { .. } => None,
        }
    }

    pub fn as_words(&self) -> Option<&[u64]> {
        match self {
            Self::Sparse { .. } => None,
            Self::Dense { documents, .. } => Some(documents.as_words()),
        }
    }

    pub fn as_filter(&self) -> SelectiveFilter<'_> {
        SelectiveFilter {
            prefilter: self,
            selectivity: self.compute_max_selectivity(),
            matches: Some(self),
        }
    }

    #[must_use]
    pub fn apply_prefilter(mut self, prefilter: Option<&dyn Prefilter>) -> Self {
        let Some(prefilter) = prefilter else {
            return self;
        };
        if let Self::Sparse { documents, .. } = &mut self {
            prefilter.retain_positions(documents);
            return self;
        }
        let mut documents = self.into_bitmap();
        documents.apply_prefilter(prefilter);
        documents.into()
    }
}

/// Returns those of the ascending `documents` that are in `range`.
pub fn slice_documents(documents: &[u32], range: Range<u32>) -> &[u32] {
    let documents = &documents[documents.partition_point(|&it| it < range.start)..];
    &documents[..documents.partition_point(|&it| it < range.end)]
}

impl Prefilter for MatchSet {
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]) {
        match self {
            Self::Sparse { documents, .. } => {
                words.fill(0);
                let range = positions.start as u32..positions.end as u32;
                for &document in slice_documents(documents, range) {
                    let offset = document as usize - positions.start;
                    words[offset / 64] |= 1 << (offset % 64);
                }
            }
            Self::Dense { documents, .. } => documents.select_positions(positions, words),
        }
    }

    fn retain_positions(&self, positions: &mut Vec<u32>) {
        match self {
            Self::Sparse { documents, .. } => {
                // `positions` ascend in a search.
                let mut rest = &documents[..];
                positions.retain(|position| {
                    if rest.first().is_some_and(|first| first < position) {
                        rest = &rest[rest.partition_point(|it| it < position)..];
                    }
                    rest.first() == Some(position)
                });
            }
            Self::Dense { documents, .. } => documents.retain_positions(positions),
        }
    }

    fn compute_max_selectivity(&self) -> f64 {
        let capacity = match self {
            Self::Sparse { capacity, .. } => *capacity,
            Self::Dense { documents, .. } => documents.capacity(),
        };
        f64::from(self.count_documents()) / f64::from(capacity.max(1))
    }
}
