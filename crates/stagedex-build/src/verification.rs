//! Runs the tasks of `verify` on the workers.
//!
//! They write nothing, so they need neither a transaction nor a log. The node that asked holds the
//! version, and asks again after a change of leader.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, Stage, codec};
use stagedex_table::{TransactionId, VersionRecord};

use crate::BuildScope;
use crate::protocol::VERIFY_STAGE;
use crate::scheduler::Scheduler;
use crate::term::Term;
use crate::unlogged_job::UnloggedJob;

const WORKER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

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
    let wait_for_stall = async {
        let is_progressing = |it: &Scheduler| it.has_healthy_workers() && !it.is_stalled(&scope);
        while term.dispatcher.inspect(is_progressing) {
            term.environment.sleep(WORKER_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = job.run_tasks(term) => result,
        () = wait_for_stall => Err(Error::not_found("no worker of the leader makes progress")),
    }
}
