//! The inner loops. Each is a method of [`crate::simd::Kernels`].
//!
//! Unless a kernel says otherwise, its vectors are padded to a multiple of the lane count.

mod band_code;
mod centroid_matrix;
mod distance;
mod hadamard;
mod quantized_rows;
mod query_code;
mod record_scan;
mod row_tiles;
mod scalar_code;
#[cfg(test)]
pub(crate) mod tests;
mod tile_format;
mod tile_scan;

pub use band_code::BandTerms;
pub use centroid_matrix::{CentroidMatrix, DistanceScratch};
pub use quantized_rows::QuantizedRows;
pub use query_code::{CentroidValues, QueryBand, Residual};
pub use record_scan::{RecordQueries, RecordTerms};
pub use row_tiles::{MAX_TILED_CENTROID_COUNT, RowTiles, TiledCentroid};
pub use scalar_code::quantize;
pub use tile_format::{RecordFactors, TILE_PADDING_BYTES, TileFormat};
pub use tile_scan::{ScannedRow, Tile, TileQueries, TileTerms};
