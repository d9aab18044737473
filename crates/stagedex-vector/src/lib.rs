//! The vector index: an inverted file of quantized residuals.
//!
//! Rows are assigned to the nearest of a model's centroids. Each is stored as a short code (PQ or
//! RaBitQ) for scanning, an 8-bit code for reranking, its address and its key. [`VectorIndex`] plans and
//! runs the build of a segment, [`search_segments`] searches some, and [`ExactSearch`] scans a table's
//! own vectors. `docs/format/vector.md` describes the files.

mod build;
mod calibration;
mod compact_centroid;
mod directory;
mod kernels;
mod kmeans;
mod layout;
mod matrix;
mod model;
mod partition_file;
mod projection;
mod quantizer;
mod refine_file;
mod rotation;
mod search;
mod simd;
mod transform;
mod vectors;

pub use build::{PlanSizes, VectorIndex};
pub use calibration::Calibration;
pub use directory::{Directory, SegmentMetadata, read_calibration};
pub use model::VectorModel;
pub use partition_file::PartitionFile;
pub use search::{
    ExactSearch, RepeatOptions, Route, RowPositions, SearchCost, SearchResult, SearchScope,
    SearchStatistics, SearchedSegment, SegmentRows, ShardEstimates, VectorQuery, check_query,
    estimate_exact_nanoseconds, estimate_search_cost, search_segments,
};
pub use vectors::find_omitted_rows;
