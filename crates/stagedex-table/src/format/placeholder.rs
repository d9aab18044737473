//! The record that takes the key of a missing or damaged head before a head is written there.
//!
//! A swap is safe because its condition never holds again once it has failed. That is untrue of
//! `If-None-Match`, and of the ETag of damaged content, such as an empty object:
//!
//! ```text
//! write head 7 if missing: delayed | its retry lands | commit 8 | the head is lost | head 7 lands
//! ```
//!
//! So those conditions only write a placeholder, which has no state. Its late copy replaces nothing
//! but a lost head, and has another ETag. A head is planned from reads that follow the read of a
//! placeholder, and is written on the condition of that one. See bug L87 in the journal.

use stagedex_core::{Error, Result};
use stagedex_storage::ObjectVersion;

use super::MetadataStore;
use crate::{Head, ObjectId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Placeholder {
    /// It reads as a missing head.
    Creation,
    /// It reads as a damaged head, so that no query takes the table for absent.
    Repair,
}

impl Head {
    /// Whether this is the state before a table's first swap, which is also that of a placeholder.
    pub fn is_unwritten(&self) -> bool {
        self.sequence == 0
    }

    /// Fails if this is a [`Placeholder::Repair`], which was read from `path`.
    pub(super) fn check_repair_placeholder(&self, path: &str) -> Result<()> {
        if self.is_unwritten() && self.repair_id.is_some() {
            let cause = "its repair has not finished; unless one is running, run \
                         `stagedex table repair` again";
            return Err(Error::damaged_file(path, cause));
        }
        Ok(())
    }
}

impl MetadataStore {
    /// `expected` is the version of the damaged head, if there is one. Only a read shows the outcome.
    pub async fn write_placeholder(
        &self,
        placeholder: Placeholder,
        expected: Option<&ObjectVersion>,
    ) -> Result<()> {
        let head = Head {
            repair_id: (placeholder == Placeholder::Repair).then_some(ObjectId {
                sequence: 0,
                nonce: 0,
            }),
            ..Head::new(&self.table)
        };
        let path = self.layout.get_head_path();
        // The head may be missing only because its endpoint has restarted without its volume.
        let endpoint_index = self.store.select_endpoint(&path);
        self.store.check_endpoint(endpoint_index).await?;
        self.store.write_unique_record(&path, &head, expected).await
    }
}
