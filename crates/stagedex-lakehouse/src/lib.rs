//! Lists the files and the deleted rows of a Delta Lake or Iceberg snapshot.
//!
//! Every byte comes through a [`TableStore`], and memory is reserved before it is decoded. `delta_kernel`
//! replays a Delta Lake log. Data files are decoded by `stagedex-rows`, like any other Parquet.
//! All of it blocks. See `journal/lakehouse-imports.md` and `journal/lakehouse-metadata.md`.

mod avro_file;
mod avro_schema;
mod avro_values;
mod deletes;
mod delta;
mod delta_decoding;
mod delta_engine;
mod delta_memory;
mod iceberg_deletes;
mod iceberg_manifests;
mod iceberg_metadata;
mod iceberg_schema;
mod iceberg_table;
mod json_shape;
mod locations;
mod memory;
mod partition_values;
mod snapshot;
mod store;

pub use deletes::create_view;
pub use delta::list_delta_snapshot;
pub use iceberg_table::list_iceberg_snapshot;
pub use memory::HeldMemory;
pub use snapshot::{TableFile, TableLayout, TableSnapshot};
pub use store::TableStore;
