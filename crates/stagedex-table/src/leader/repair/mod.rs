//! The repair of a damaged head or archive, by one swap of the head or of its [`Placeholder`].
//!
//! ```text
//! cleanup   write checkpoint | read the head: intact, not repaired | delete that head's garbage
//! repair    read the head: damaged | list the checkpoints | start from the newest | swap
//! ```
//!
//! In this order, a repair starts from a head that is no older than that of any sweep. So it refers
//! to nothing that a paused sweeper may delete, and finds every manifest that was written since.

mod diagnosis;
mod inventory;
mod plan;
mod report;

use futures::future::BoxFuture;
use stagedex_core::{Error, Result};
use stagedex_storage::WriteOutcome;

use self::diagnosis::diagnose_table;
use self::inventory::Inventory;
use self::plan::plan_repair;
pub use self::report::{RepairCandidate, RepairOptions, RepairReport, RepairState};
use super::TableHandle;
use crate::Head;
use crate::format::Placeholder;

const MAX_ATTEMPT_COUNT: usize = 16;

/// Fails unless the store shows that no later leader has been elected. A damaged head cannot show that.
pub type LeaseCheck<'a> = dyn Fn() -> BoxFuture<'a, Result<()>> + Send + Sync + 'a;

pub(super) async fn run_repair(
    table: &TableHandle,
    options: &RepairOptions,
    check_lease: &LeaseCheck<'_>,
) -> Result<RepairReport> {
    let metadata = &table.metadata;
    let mut inventory = Inventory::default();
    let mut unconfirmed: Vec<(Head, RepairReport)> = Vec::new();
    // A placeholder hides the damage from later attempts.
    let mut first_errors = None;
    for attempt_index in 0..MAX_ATTEMPT_COUNT {
        // The first attempt reads the most objects, so only the later ones delay other commits.
        let guard = match attempt_index {
            0 => None,
            _ => Some(table.swap_lock.lock().await),
        };
        let diagnosis = diagnose_table(table).await?;
        let is_applied = |(head, _): &(Head, _)| head.repair_id == diagnosis.base.head.repair_id;
        if let Some(index) = unconfirmed.iter().position(is_applied) {
            drop(guard);
            let (head, report) = unconfirmed.swap_remove(index);
            return Ok(finish_repair(table, &head, report).await);
        }
        if diagnosis.list_errors().is_empty() {
            let lineage_error = table.lineage_error.lock().clone();
            return lineage_error.map_or_else(|| Ok(RepairReport::default()), Err);
        }
        check_lease().await?;
        inventory.scan_table(metadata, &diagnosis).await?;
        // The objects of an endpoint that has restarted without its volume are not lost.
        metadata
            .store
            .check_endpoints()
            .await
            .map_err(|(_, error)| error)?;
        let (mut report, swap) = plan_repair(table, &diagnosis, &inventory, options).await?;
        report.errors = (first_errors.get_or_insert_with(|| diagnosis.list_errors())).clone();
        if options.dry_run {
            return Ok(report);
        }
        let Some((head, objects)) = swap else {
            return Err(report.create_choice_error(&metadata.table));
        };
        if diagnosis.needs_placeholder {
            // This plan is discarded: the head may have been repaired and lost again since its reads.
            let version = diagnosis.base.version.as_ref();
            (metadata.write_placeholder(Placeholder::Repair, version)).await?;
            continue;
        }
        metadata.write_objects(objects).await?;
        table.context.check_active()?;
        let outcome = metadata.swap_head(&diagnosis.base, &head).await?;
        drop(guard);
        match outcome {
            WriteOutcome::Applied(_) => return Ok(finish_repair(table, &head, report).await),
            WriteOutcome::Refused | WriteOutcome::Unknown(_) => unconfirmed.push((head, report)),
        }
    }
    Err(Error::unavailable(format!(
        "no repair of table {:?} was confirmed in {MAX_ATTEMPT_COUNT} attempts",
        metadata.table
    )))
}

/// Writes a checkpoint of `head` and makes the committer read it. Cleanup repeats both after a failure.
async fn finish_repair(table: &TableHandle, head: &Head, report: RepairReport) -> RepairReport {
    tracing::warn!(table = head.name, errors = ?report.errors, losses = ?report.losses, "repaired a table");
    let results = [
        table.metadata.write_checkpoint(head).await,
        table.read_snapshot().await.map(drop),
    ];
    for error in results.into_iter().filter_map(Result::err) {
        tracing::warn!(table = head.name, %error, "a step after the repair failed");
    }
    RepairReport {
        state: RepairState::Repaired,
        ..report
    }
}
