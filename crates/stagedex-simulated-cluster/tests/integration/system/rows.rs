//! The requests that change a table.

use stagedex_simulated_cluster::Row;
use stagedex_table::Operation;

/// What a client asks for under one idempotency key.
#[derive(Clone, Debug)]
pub enum Intent {
    Create {
        auto_index: bool,
    },
    Append(Vec<Row>),
    Upsert(Vec<Row>),
    /// Adds a number to the value of every row with one of the keys.
    Update(Vec<u8>, u64),
    AddColumn,
    Delete(Vec<u8>),
    Restore(u64),
    RestoreIndexes(u64),
    Drop,
    DropIndex(&'static str),
    Build {
        names: Vec<&'static str>,
        purge: bool,
    },
}

impl Intent {
    pub fn get_operation(&self) -> Operation {
        match self {
            Self::Create { .. } => Operation::Create,
            Self::Append(_) => Operation::Append,
            Self::Upsert(_) => Operation::Upsert,
            Self::Update(..) => Operation::Update,
            Self::AddColumn => Operation::AddColumn,
            Self::Delete(_) => Operation::Delete,
            Self::Restore(_) | Self::RestoreIndexes(_) => Operation::Restore,
            Self::Drop => Operation::Drop,
            Self::DropIndex(_) => Operation::DropIndex,
            Self::Build { .. } => Operation::Build,
        }
    }

    /// Returns the rows that the request adds to a table that has `live_rows`.
    pub fn list_new_rows(&self, live_rows: &[Row]) -> Vec<Row> {
        match self {
            Self::Append(rows) | Self::Upsert(rows) => rows.clone(),
            Self::Update(_, addend) => live_rows
                .iter()
                .filter(|&&row| self.is_deleting(row))
                .map(|&(key, value)| (key, value.wrapping_add(*addend)))
                .collect(),
            _ => Vec::new(),
        }
    }

    pub fn is_deleting(&self, (key, _): Row) -> bool {
        match self {
            Self::Upsert(rows) => rows.iter().any(|row| row.0 == key),
            Self::Delete(keys) | Self::Update(keys, _) => keys.contains(&key),
            _ => false,
        }
    }
}
