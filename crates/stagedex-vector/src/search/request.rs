//! The inputs and the result of a search.

use serde::{Deserialize, Serialize};
use stagedex_core::{DerivedFile, Error, Metric, Result, RowAddress, Segment};
use stagedex_index::{Hit, RowBatch, RowFilter};

use super::uncertainty::ShardEstimates;
use crate::metadata::SegmentMetadata;
use crate::route::Route;
use crate::vectors::{check_query_dimension, check_query_values};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorQuery {
    pub vector: Vec<f32>,
    pub limit: usize,
    /// The number of partitions to scan, in place of the calibrated default. More are scanned only
    /// if these hold fewer than `limit` matching rows.
    pub nprobes: Option<u32>,
}

impl VectorQuery {
    pub fn is_zero_vector(&self) -> bool {
        self.vector.iter().all(|&value| value == 0.0)
    }
}

/// The selected rows of one segment, and their data outside the index. Addresses hold the segment's
/// fragment ordinals. The selectivity and the candidate count at the start of a search choose its
/// plan, so they must not depend on what the cache holds.
pub trait SegmentRows: RowFilter {
    /// Returns the derived files of a fragment that has a selected row.
    fn get_derived_files(&self, fragment_ordinal: u32) -> &[DerivedFile];

    /// Passes the vector column and the key column of the ascending `addresses` to `visit`.
    fn read_vectors(
        &self,
        addresses: &[RowAddress],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()>;
}

#[derive(Clone, Copy)]
pub struct SearchedSegment<'a> {
    pub segment: &'a Segment,
    /// That of `segment`. Decoding it takes longer than searching a small segment does.
    pub metadata: SegmentMetadata,
    pub rows: &'a dyn SegmentRows,
}

/// The part of one index that a call searches.
#[derive(Clone, Copy)]
pub struct SearchScope<'a> {
    pub segments: &'a [SearchedSegment<'a>],
    pub column_id: u32,
    /// The share of the table's rows that the scope holds. Other calls search the rest.
    pub row_fraction: f64,
    /// The work that those calls share.
    pub route: Option<&'a Route>,
    /// The original vectors rank every row whose value may be at most this.
    pub exact_ranking_bound: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchStatistics {
    pub scanned_row_count: u64,
    /// The size of the centroids and codes that were compared with the query.
    pub scanned_bytes: u64,
    /// The rows whose rescore records were read.
    pub rescored_row_count: u64,
    /// The rows whose refine codes or, in formats 1 and 2, 8-bit residuals were read.
    pub refined_row_count: u64,
    /// The rows whose original vectors were read.
    pub exact_row_count: u64,
}

impl std::ops::AddAssign for SearchStatistics {
    fn add_assign(&mut self, other: Self) {
        self.scanned_row_count += other.scanned_row_count;
        self.scanned_bytes += other.scanned_bytes;
        self.rescored_row_count += other.rescored_row_count;
        self.refined_row_count += other.refined_row_count;
        self.exact_row_count += other.exact_row_count;
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SearchResult {
    /// At most `limit` hits by ascending value and then key, each after the index of its segment in
    /// [`SearchScope::segments`]. A value is the squared Euclidean distance, `1 - cosine`, or minus
    /// the inner product, because small products would tie in `1 - dot`.
    pub hits: Vec<(usize, Hit)>,
    pub estimates: ShardEstimates,
    pub statistics: SearchStatistics,
    /// Whether the caller must scan the rows instead; see [`super::search_unless_scan_is_faster`].
    pub is_abandoned: bool,
}

/// Fails unless `query` is valid for a column of `dimension`, which is zero if it is unknown.
pub fn check_query(query: &VectorQuery, metric: Metric, dimension: usize) -> Result<()> {
    if dimension > 0 {
        check_query_dimension(&query.vector, dimension)?;
    }
    if query.nprobes == Some(0) {
        return Err(Error::invalid_input(
            "nprobes is 0, but it must be at least 1",
        ));
    }
    check_query_values(&query.vector, metric)
}
