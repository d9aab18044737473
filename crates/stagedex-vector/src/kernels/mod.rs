//! The inner loops. Each is a method of [`crate::simd::Kernels`].
//!
//! Unless a kernel says otherwise, its vectors are padded to a multiple of the lane count.

mod centroid_matrix;
mod distance;
mod extension_code;
mod fast_scan;
mod grid_code;
mod hadamard;
mod product_code;
mod quantized_rows;
mod row_tiles;
mod scalar_code;
mod sub_centroid;
#[cfg(test)]
mod tests;

pub use centroid_matrix::{CentroidMatrix, DistanceScratch};
pub use extension_code::{
    EXTENSION_DEVIATION, ExtensionFactors, ExtensionQuery, SIGN_SUBSPACE_DIMENSION,
    get_extension_bytes,
};
pub use fast_scan::{
    BLOCK_ROW_COUNT, Candidate, ScanBlock, ScanFactors, get_block_bytes, get_block_range,
    read_block_factors, truncate_scale, write_block_row,
};
pub use grid_code::Grid;
pub use product_code::{CodeProducts, EncodingTable, LookupTable};
pub use quantized_rows::QuantizedRows;
pub use row_tiles::{MAX_TILED_CENTROID_COUNT, RowTiles, TiledCentroid};
pub use sub_centroid::{
    SUB_CENTROID_PADDING_BYTES, SubCentroid, SubCentroidQuery, SublistScores,
    append_sub_centroid_tiles, get_sub_centroid_bytes,
};
