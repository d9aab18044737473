//! The leader's own worker, which merges recent rows while the fleet does not exist.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join;
use tokio::sync::watch;

use crate::term::Term;
use crate::worker::{LeaderActivity, serve_connection};
use crate::{Connection, TaskExecutor, WorkerDescription};

pub(crate) async fn run_fallback_worker(
    term: Arc<Term>,
    executor: Arc<dyn TaskExecutor>,
) -> Infallible {
    let description = WorkerDescription {
        id: format!("{:016x}", term.environment.generate_random()),
        host: "leader".into(),
        pid: 0,
        release: stagedex_core::RELEASE.into(),
        capacity: executor.get_capacity(),
        is_fallback: true,
    };
    let (settings, activity) = (&term.options.settings, LeaderActivity::default());
    let health = watch::Sender::default();
    // The scheduler disconnects every worker after a long pause of this process.
    loop {
        let (worker_end, leader_end) = Connection::create_pair();
        let worker = serve_connection(
            worker_end,
            &description,
            &executor,
            &term.environment,
            settings,
            &activity,
            &health,
        );
        join(term.dispatcher.serve_worker(leader_end), worker).await;
    }
}
