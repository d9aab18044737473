//! The last steps of every write: announce the change, wait for the query tier, and swap the head.

use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result, Schema};
use stagedex_table::{
    Change, CommitRequest, CommitResponse, Fingerprint, Manifest, Outcome, Publication,
};

use crate::deletion_files::DeletionFiles;
use crate::small_write::compute_schema_fingerprint;
use crate::transaction::WriteTransaction;

const REBASE_TIMEOUT: Duration = Duration::from_secs(300);
/// After this many builds have overtaken a write, it commits its rows uncovered, so that it never starves.
const MAX_REINDEX_COUNT: u32 = 3;
/// The leader delays other writers for one that was stale, so that one waits no longer than this. The
/// tier has loaded its rows by then, and lacks only deletion files.
const REBASED_WAIT_TIMEOUT: Duration = Duration::from_millis(100);

/// When a small write that began alone ends with [`create_regrouping_error`], in order to join a group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Regrouping {
    Never,
    /// Instead of sending its first commit, if its table has become contended.
    IfContended,
    /// Once its table no longer has the schema with this fingerprint, which the write would change.
    UnlessSchema(Fingerprint),
}

impl Regrouping {
    /// `schema` is that of the table. No commit of the write may be able to land.
    pub fn check_schema(self, schema: &Schema) -> Result<()> {
        match self {
            Self::UnlessSchema(expected) if compute_schema_fingerprint(schema) != expected => {
                Err(create_regrouping_error())
            }
            _ => Ok(()),
        }
    }
}

pub(crate) fn create_regrouping_error() -> Error {
    Error::new(ErrorKind::Cancelled, "the write joins a group")
}

/// The attempts of one transaction to commit.
pub(crate) struct CommitAttempts<'a> {
    transaction: &'a WriteTransaction<'a>,
    publication: Box<dyn Publication>,
    reindex_count: u32,
    has_reservation: bool,
    deadline: Option<Duration>,
    /// Cleared once a commit has been sent, since a delayed copy of that could still land.
    prefers_group: bool,
}

impl CommitAttempts<'_> {
    /// `manifest` is the version for which the change's segments were built.
    pub async fn send_commit(
        &mut self,
        mut request: CommitRequest,
        manifest: &Manifest,
    ) -> Result<CommitResponse> {
        let WriteTransaction { writer, table, .. } = self.transaction;
        // It would make the running group stale, or delay that group for its own rebase.
        if std::mem::take(&mut self.prefers_group)
            && (writer.forwarder.as_ref()).is_some_and(|it| it.is_contended(table))
        {
            return Err(create_regrouping_error());
        }
        self.prepare_commit(&mut request, manifest).await?;
        let response = writer.client.commit(table, request).await?;
        self.record_response(&response);
        Ok(response)
    }

    /// Fails once other commits have come first for [`REBASE_TIMEOUT`].
    pub fn check_deadline(&mut self) -> Result<()> {
        let now = self.transaction.writer.store.environment().now();
        if now > *self.deadline.get_or_insert(now + REBASE_TIMEOUT) {
            return Err(Error::unavailable(format!(
                "other writers of table {:?} kept committing first for {REBASE_TIMEOUT:?}",
                self.transaction.table
            )));
        }
        Ok(())
    }

    /// The steps of [`Self::send_commit`] before the request to the leader.
    pub async fn prepare_commit(
        &self,
        request: &mut CommitRequest,
        manifest: &Manifest,
    ) -> Result<()> {
        let (writer, table) = (self.transaction.writer, self.transaction.table);
        request.requires_segments = self.reindex_count < MAX_REINDEX_COUNT
            && !request
                .change
                .lacks_segments(manifest, table, request.transaction);
        self.publication
            .attach_files(&self.transaction.uploads.lock().attachable_files);
        let prepare = self.publication.prepare_change(request.change.clone());
        if self.has_reservation {
            writer
                .store
                .environment()
                .timeout(REBASED_WAIT_TIMEOUT, prepare)
                .await
                .transpose()?;
        } else {
            prepare.await?;
        }
        Ok(())
    }

    pub fn record_response(&mut self, response: &CommitResponse) {
        self.has_reservation = matches!(response, CommitResponse::Stale { .. });
        match response {
            CommitResponse::Closed(Outcome {
                result: Ok(committed),
                ..
            }) => self.publication.record_commit(committed.version),
            CommitResponse::StaleSegments { .. } => self.reindex_count += 1,
            CommitResponse::Stale { latest } if latest.operation.is_row_write() => {
                let transaction = self.transaction;
                if let Some(forwarder) = &transaction.writer.forwarder {
                    forwarder.record_contention(transaction.table, transaction.id().number + 1);
                }
            }
            _ => {}
        }
    }
}

impl WriteTransaction<'_> {
    /// The caller sends keep-alives during the attempts.
    pub fn start_commit(&self) -> CommitAttempts<'_> {
        CommitAttempts {
            transaction: self,
            publication: self
                .writer
                .publisher
                .start_publication(self.table, self.id()),
            reindex_count: 0,
            has_reservation: false,
            deadline: None,
            prefers_group: self.regrouping == Regrouping::IfContended,
        }
    }

    /// Commits a change that does not depend on the table's rows.
    pub async fn commit_change(&self, mut request: CommitRequest) -> Result<Outcome> {
        let mut manifest = self.load_base_manifest().await?;
        let mut attempts = self.start_commit();
        loop {
            if let Change::Append(rows) = &mut request.change {
                self.add_key_lookups(rows).await?;
                manifest = self.index_on_workers(rows, manifest).await?;
                self.complete_segments(rows, &DeletionFiles::new(), &manifest)
                    .await?;
            }
            match attempts.send_commit(request.clone(), &manifest).await? {
                CommitResponse::Closed(outcome) => return Ok(outcome),
                CommitResponse::Stale { latest } | CommitResponse::StaleSegments { latest } => {
                    manifest = self
                        .writer
                        .loader
                        .load_manifest(self.table, &latest)
                        .await?;
                }
            }
        }
    }
}
