//! Finds the objects that prove that a head was replaced by an older copy.
//!
//! An object is written only after the head that assigned its number, and a transaction's number has
//! one id. New writes can reuse the numbers of the lost ones, but their outcomes then show the other
//! ids. Only cleanup removes an outcome, and it stops at this evidence.

use std::collections::BTreeMap;

use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::ObjectInfo;

use super::{Archive, MetadataStore, StoredHead, map_concurrently};
use crate::{Head, TableObject};

/// Returns a function that tells whether neither `head` nor its predecessors can have caused an object.
pub(crate) fn create_foreign_test(
    head: &Head,
    archive: &Archive,
) -> impl Fn(TableObject<'_>) -> bool + use<> {
    let outcomes = archive.iterate_outcomes().chain(&head.recent_outcomes);
    let request_ids: BTreeMap<u64, u64> = (outcomes.map(|outcome| &outcome.transaction.id))
        .chain(head.transactions.keys())
        .map(|id| (id.number, id.request_id))
        .collect();
    let (sequence, next_number) = (head.sequence, head.next_transaction_number);
    move |object| match object {
        // The next sequence number may be that of a swap that has failed or is in flight.
        TableObject::Metadata(id) => id.sequence > sequence + 1,
        TableObject::File(id, _) | TableObject::Log(id) => {
            id.number >= next_number
                || (request_ids.get(&id.number)).is_some_and(|&known| known != id.request_id)
        }
    }
}

impl MetadataStore {
    /// Returns the paths of those `objects` that neither `head` nor its predecessors can have caused.
    /// `head` must have been read after the listing. A listing has no checksum, so a path is evidence
    /// only if [`Self::has_object`] confirms it.
    pub fn find_foreign_objects<'a>(
        &self,
        head: &Head,
        archive: &Archive,
        objects: &'a [ObjectInfo],
    ) -> Vec<&'a str> {
        let is_foreign = create_foreign_test(head, archive);
        let paths = objects.iter().map(|object| object.path.as_str());
        paths
            .filter(|path| self.layout.parse_path(path).is_some_and(&is_foreign))
            .collect()
    }

    pub async fn has_object(&self, path: &str) -> Result<bool> {
        Ok(self.store.get_object_info(path).await?.is_some())
    }

    /// `evidence` says what is newer than the head.
    pub fn create_older_head_error(&self, evidence: &str) -> Error {
        let cause = format!(
            "it is an older copy, since {evidence}; stop all nodes, and put back the newest head \
             of table {:?}, or move away the objects that `verify` lists to discard the later writes",
            self.table
        );
        Error::damaged_file(&self.layout.get_head_path(), cause)
    }

    /// Returns an error for each result of [`Self::find_foreign_objects`] that exists.
    pub async fn verify_lineage(&self) -> Result<Vec<Error>> {
        let objects = &self.store.list(&self.layout.get_prefix()).await?;
        let read = |stored: StoredHead| async move {
            let archive = Archive::default().reload(self, &stored.head).await?;
            Ok(self.find_foreign_objects(&stored.head, &archive, objects))
        };
        let paths = match self.read_with_head(None, read).await {
            // `verify_archive` reports it. The archive of an older head may have been swept.
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => {
                let stored = self.read_head(None).await?;
                self.find_foreign_objects(&stored.head, &Archive::default(), objects)
            }
            result => result?,
        };
        let create_error = |path| {
            let key = self.store.get_bucket_key(path);
            let cause = format!("it is an older copy, since {key} is of a write that it lacks");
            Error::damaged_file(&self.layout.get_head_path(), cause)
        };
        let checks = (paths.into_iter())
            .map(|path| async move { Ok(self.has_object(path).await?.then_some(path)) });
        let paths = map_concurrently(checks).await?.into_iter().flatten();
        Ok(paths.map(create_error).collect())
    }
}
