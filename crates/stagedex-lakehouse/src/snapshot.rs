//! What the tasks of an import need to know of a snapshot, in either format.

use delta_kernel::scan::state::DvInfo;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};
use stagedex_rows::{Constant, MappedField};
use stagedex_storage::SourceUrl;

/// Each reference from a data file to a delete file passes through the leader and its log.
const MAX_DELETE_REFERENCE_COUNT: usize = 200_000;

pub struct TableSnapshot {
    pub layout: TableLayout,
    /// In the order of their locations.
    pub files: Vec<TableFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TableLayout {
    /// The table's columns, and then the dropped ones that equality deletes compare.
    pub(crate) fields: Vec<MappedField>,
    pub(crate) column_count: usize,
    /// The base of relative paths.
    pub(crate) root: SourceUrl,
}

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
}

impl FileList {
    pub fn new(max_file_count: usize) -> Self {
        Self {
            files: Vec::new(),
            max_file_count,
            delete_reference_count: 0,
        }
    }

    pub fn count_files(&self) -> usize {
        self.files.len()
    }

    pub fn add_file(&mut self, file: TableFile) -> Result<()> {
        self.delete_reference_count += file.deletes.len();
        self.files.push(file);
        let excess = if self.files.len() > self.max_file_count {
            format!("{} data files", self.max_file_count)
        } else if self.delete_reference_count > MAX_DELETE_REFERENCE_COUNT {
            format!("{MAX_DELETE_REFERENCE_COUNT} pairs of a data file and a delete file")
        } else {
            return Ok(());
        };
        Err(Error::invalid_input(format!(
            "the snapshot has more than {excess}; compact the table first"
        )))
    }

    pub fn finish(mut self, layout: TableLayout) -> TableSnapshot {
        self.files.sort_by_cached_key(|file| file.url.to_string());
        TableSnapshot {
            layout,
            files: self.files,
        }
    }
}
