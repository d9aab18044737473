//! A coordinator's succession of terms: it competes for the lease, leads, and stands by again.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use stagedex_core::Error;
use stagedex_storage::Store;
use tokio_util::sync::CancellationToken;

use crate::leader_lease::Candidate;
use crate::reachability::IsolationDetector;
use crate::supervisor::start_term;
use crate::term::Term;
use crate::{CoordinatorOptions, LeaderRecord};

#[derive(Clone)]
pub(crate) enum Role {
    /// With the leader's URL, if it is known.
    Standby(Option<String>),
    Leader(Arc<Term>),
}

/// What the election shares with the handles of its coordinator.
pub(crate) struct ElectionState {
    pub role: Mutex<Role>,
    pub stop_requested: CancellationToken,
    pub stopped: CancellationToken,
}

enum TermEnd {
    Stopped,
    Lost(Error),
    Isolated(String),
}

pub(crate) async fn run_terms(
    state: Arc<ElectionState>,
    store: Store,
    options: Arc<CoordinatorOptions>,
) {
    let mut candidate = Candidate::new(&store, options.url.clone(), options.settings);
    let on_read =
        |leader: &LeaderRecord| *state.role.lock() = Role::Standby(Some(leader.url.clone()));
    let stop_requested = &state.stop_requested;
    let mut detector = IsolationDetector::default();
    while let Some(epoch) = stop_requested
        .run_until_cancelled(candidate.acquire_lease(on_read))
        .await
    {
        tracing::info!(epoch, "leading");
        let term = start_term(&store, &options, epoch);
        *state.role.lock() = Role::Leader(term.clone());
        let end = tokio::select! {
            biased;
            () = stop_requested.cancelled() => TermEnd::Stopped,
            () = term.ended.cancelled() => TermEnd::Lost(Error::unavailable("a higher epoch has acted")),
            cause = candidate.hold_lease() => TermEnd::Lost(cause),
            reason = detector.wait_for_isolation(&term) => TermEnd::Isolated(reason),
        };
        *state.role.lock() = Role::Standby(None);
        term.stop();
        match end {
            TermEnd::Stopped => {
                candidate.release_lease().await;
                break;
            }
            TermEnd::Lost(cause) => tracing::warn!(epoch, %cause, "stepped down"),
            TermEnd::Isolated(reason) => {
                let url = &options.url;
                tracing::warn!(epoch, url, "resigned, because {reason}");
                candidate.release_lease().await;
                // A standby polls several times meanwhile.
                let delay = store
                    .environment()
                    .sleep(options.settings.lease_timeout / 2);
                stop_requested.run_until_cancelled(delay).await;
            }
        }
        candidate.observe_epoch(term.highest_epoch.load(Ordering::Relaxed));
    }
    state.stopped.cancel();
}
