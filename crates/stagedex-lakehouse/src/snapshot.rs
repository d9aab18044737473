//! What the tasks of an import need to know of a snapshot, in either format.

use std::sync::Arc;

use delta_kernel::scan::state::DvInfo;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, codec};
use stagedex_rows::{Constant, MappedField};
use stagedex_storage::SourceUrl;

use crate::memory::HeldMemory;
use crate::store::TableStore;

/// Each reference from a data file to a delete file passes through the leader and its log.
const MAX_DELETE_REFERENCE_COUNT: usize = 200_000;
/// The upper limit on the encoded listing, of which the leader holds several copies.
const MAX_LISTING_BYTES: usize = 128 << 20;
/// A worker holds the listing, its encoding, and the message that has it.
const LISTING_COPY_COUNT: usize = 3;

pub struct TableSnapshot {
    pub layout: TableLayout,
    /// In the order of their locations.
    pub files: Vec<TableFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TableLayout {
    /// The table's columns, and then the dropped ones that equality deletes compare and copies of the
    /// nested fields that have partition values.
    pub(crate) fields: Vec<MappedField>,
    pub(crate) column_count: usize,
    /// The base of relative paths.
    pub(crate) root: SourceUrl,
}

/// A build's log has its positional encoding, and a later release may resume that build.
#[derive(Clone, Serialize, Deserialize)]
pub struct TableFile {
    pub url: SourceUrl,
    pub size_bytes: u64,
    /// By index into the fields of the layout.
    pub(crate) partition_values: Vec<(usize, Option<Constant>)>,
    pub(crate) deletes: Vec<Deletes>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Deletes {
    /// Iceberg encodes its deletion vectors as Delta Lake does.
    Vector(DvInfo),
    /// A Parquet file of paths and positions.
    Positions {
        url: SourceUrl,
        size_bytes: u64,
        /// The data file's path, as the table spells it.
        data_path: String,
    },
    /// A Parquet file of the values that deleted rows have in some fields of the layout.
    Values {
        url: SourceUrl,
        size_bytes: u64,
        field_indexes: Vec<usize>,
    },
}

/// Collects the files of a snapshot, within the limits.
pub(crate) struct FileList {
    files: Vec<TableFile>,
    max_file_count: usize,
    delete_reference_count: usize,
    encoded_bytes: usize,
    memory: HeldMemory,
}

fn report_excess(limit: &str) -> Error {
    Error::invalid_input(format!(
        "the snapshot has more than {limit}; compact the table first"
    ))
}

impl FileList {
    pub fn new(store: &Arc<dyn TableStore>, max_file_count: usize) -> Self {
        Self {
            files: Vec::new(),
            max_file_count,
            delete_reference_count: 0,
            encoded_bytes: 0,
            memory: HeldMemory::new(store),
        }
    }

    pub fn add_file(&mut self, file: TableFile) -> Result<()> {
        self.delete_reference_count += file.deletes.len();
        if self.files.len() == self.max_file_count {
            return Err(report_excess(&format!(
                "{} data files",
                self.max_file_count
            )));
        }
        if self.delete_reference_count > MAX_DELETE_REFERENCE_COUNT {
            return Err(report_excess(&format!(
                "{MAX_DELETE_REFERENCE_COUNT} pairs of a data file and a delete file"
            )));
        }
        self.add_encoding(&file)?;
        let list_bytes = size_of_val(&file.partition_values[..]) + size_of_val(&file.deletes[..]);
        self.memory
            .grow((size_of::<TableFile>() + list_bytes) as u64)?;
        self.files.push(file);
        Ok(())
    }

    fn add_encoding(&mut self, value: &impl Serialize) -> Result<()> {
        let size_bytes = codec::encode(value).len();
        self.encoded_bytes += size_bytes;
        if self.encoded_bytes > MAX_LISTING_BYTES {
            let limit_mib = MAX_LISTING_BYTES >> 20;
            return Err(report_excess(&format!(
                "{limit_mib} MiB of paths and partition values"
            )));
        }
        self.memory.grow((LISTING_COPY_COUNT * size_bytes) as u64)
    }

    pub fn finish(mut self, layout: TableLayout) -> Result<TableSnapshot> {
        self.add_encoding(&layout)?;
        self.files.sort_by_cached_key(|file| file.url.to_string());
        Ok(TableSnapshot {
            layout,
            files: self.files,
        })
    }
}
