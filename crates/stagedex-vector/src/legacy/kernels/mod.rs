//! The inner loops that only formats 1 and 2 use.

mod extension_code;
mod fast_scan;
mod grid_code;
mod product_code;
mod sub_centroid;
#[cfg(test)]
mod tests;

pub use extension_code::{
    EXTENSION_DEVIATION, ExtensionFactors, ExtensionQuery, SIGN_SUBSPACE_DIMENSION,
    get_extension_bytes,
};
pub use fast_scan::{
    BLOCK_ROW_COUNT, Candidate, ScanBlock, get_block_bytes, get_block_range, read_block_factors,
};
pub use grid_code::Grid;
pub use product_code::LookupTable;
pub use sub_centroid::{
    SUB_CENTROID_PADDING_BYTES, SubCentroidQuery, SublistScores, get_sub_centroid_bytes,
};

pub use crate::kernels::{CentroidMatrix, DistanceScratch};
