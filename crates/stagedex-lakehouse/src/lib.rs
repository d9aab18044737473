//! Lists the files and the deleted rows of a Delta Lake or Iceberg snapshot.
//!
//! `delta_kernel` and `iceberg` interpret the metadata, and neither has a store client: every byte
//! comes through a [`TableStore`]. Data files are decoded by `stagedex-rows`, like any other Parquet.
//! All of it blocks. See `journal/lakehouse-imports.md`.

mod deletes;
mod delta;
mod delta_engine;
mod iceberg_partitions;
mod iceberg_schema;
mod iceberg_table;
mod locations;
mod snapshot;
mod store;

pub use deletes::create_view;
pub use delta::list_delta_snapshot;
pub use iceberg_table::list_iceberg_snapshot;
pub use snapshot::{TableFile, TableLayout, TableSnapshot};
pub use store::TableStore;
