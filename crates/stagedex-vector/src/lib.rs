//! The vector index: an inverted file of quantized residuals.
//!
//! Each row has a short scan code in the lists of its nearest centroids, and one longer record in
//! table order. [`VectorIndex`] plans and runs the build of a segment, [`search_segments`] searches
//! some, and [`ExactSearch`] scans a table's own vectors. `docs/format/vector-search.md` explains the
//! search, and `docs/format/vector.md` the files.

mod build;
mod calibration;
mod compact_centroid;
mod directory;
mod file_check;
mod file_references;
mod index_type;
mod item;
mod kernels;
mod kmeans;
mod legacy;
mod list;
mod matrix;
mod metadata;
mod model;
mod outlier_test;
mod projection;
mod refine_file;
mod rotation;
mod route;
mod row_map;
mod row_record;
mod search;
mod segment_files;
mod shape;
mod simd;
mod transform;
mod vectors;

pub use build::PlanSizes;
pub use calibration::{Calibration, QueryCalibration};
pub use index_type::VectorIndex;
pub use legacy::RowPositions;
pub use metadata::SegmentMetadata;
pub use refine_file::RefineEncoder;
pub use route::Route;
pub use search::code_filter::CodeFilter;
pub use search::copies::{HitCode, find_copies, get_code_filter, list_hit_codes};
pub use search::cost::{estimate_exact_nanoseconds, estimate_search_cost};
pub use search::exact::ExactSearch;
pub use search::request::{
    SearchResult, SearchScope, SearchStatistics, SearchedSegment, SegmentRows, VectorQuery,
    check_query,
};
pub use search::scanned_hits::{ScannedHit, encode_scanned_hits, tie_scanned_copies};
pub use search::uncertainty::{RepeatOptions, ShardEstimates};
pub use search::{compute_route, search_segments, search_unless_scan_is_faster};
pub use vectors::find_omitted_rows;
