//! The rows that were deleted from a table of generated rows.

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub(super) struct DeletedRows {
    /// The rows whose id modulo 100 is less than this are deleted, and must not be returned
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub deleted_percent: u64,
    /// The first id to which --deleted-percent does not apply
    #[arg(long, value_name = "ID", default_value_t = 0)]
    pub deleted_end_id: u64,
}

impl DeletedRows {
    pub fn contains(self, id: u64) -> bool {
        id < self.deleted_end_id && id % 100 < self.deleted_percent
    }
}
