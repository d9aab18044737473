//! The vector index: an inverted file of quantized residuals.
//!
//! Rows are assigned to the nearest of a model's centroids. Each is stored as a short code (PQ or
//! RaBitQ) for scanning, an 8-bit code for reranking, its address and its key. [`VectorIndex`] plans and
//! runs the build of a segment, [`VectorSegment`] searches one, and [`ExactSearch`] scans a table's
//! own vectors. `docs/format/vector.md` describes the files.

mod build;
mod directory;
mod kernels;
mod kmeans;
mod matrix;
mod model;
mod partition_file;
mod quantizer;
mod search;
mod simd;
mod transform;
mod vectors;

pub use build::{PlanSizes, VectorIndex};
pub use directory::Calibration;
pub use model::VectorModel;
pub use partition_file::PartitionFile;
pub use search::{
    ExactSearch, FileProbes, OpenPartitionFile, Probe, RowPositions, RowPreselection, Search,
    SearchResult, SelectedBuckets, SelectedPositions, VectorQuery, VectorSegment,
    estimate_exact_nanoseconds,
};
pub use vectors::find_omitted_rows;
