//! Runs the tasks of `verify` on the workers.
//!
//! They write nothing, so they need neither a transaction nor a log. The node that asked holds the
//! version, and asks again after a change of leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Result, Stage, codec};
use stagedex_table::{TransactionId, VersionRecord};

use crate::BuildScope;
use crate::protocol::VERIFY_STAGE;
use crate::term::Term;
use crate::unlogged_job::{UnloggedJob, run_until_stalled};

/// Independent tasks that read one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyJob {
    pub table: String,
    /// It reaches the workers as the graph's parameters.
    pub version: VersionRecord,
    /// The parameters and the `memory_bytes` of each task.
    pub tasks: Vec<(Bytes, u64)>,
}

/// Returns the output of each task, in order. Fails as soon as no worker responds and progresses.
pub(crate) async fn run_verify_job(term: &Term, job: VerifyJob) -> Result<Vec<Bytes>> {
    let job = UnloggedJob {
        scope: BuildScope {
            table: job.table,
            // Transaction 0 created the table, so no build has this id.
            transaction: TransactionId {
                number: 0,
                request_id: term.environment.generate_random(),
            },
        },
        stage: Stage {
            name: VERIFY_STAGE.into(),
            priority: 0,
        },
        parameters: codec::encode(&job.version),
        tasks: job.tasks,
    };
    let scope = job.scope.clone();
    run_until_stalled(term, &scope, job.run_tasks(term)).await
}
