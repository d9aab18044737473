//! The long-running processes.

mod args;
pub(crate) mod coordinator;
mod leader_metrics;
mod query_memory;
pub(crate) mod query_node;
pub(crate) mod store;
pub(crate) mod up;
pub(crate) mod worker;
mod worker_health;

use std::sync::Arc;
use std::time::Duration;

use stagedex_build::read_leader;
use stagedex_core::Result;
use stagedex_storage::Store;
use stagedex_tier::Peers;

const STARTUP_RETRY_DELAY: Duration = Duration::from_millis(250);
const SETTINGS_INTERVAL: Duration = Duration::from_secs(30);

/// Repeats `attempt` while the store is unavailable. Any other error, such as a wrong credential,
/// ends the process.
async fn retry_during_outage<T, F>(mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    loop {
        match attempt().await {
            Err(error) if error.is_retryable() => tracing::warn!(%error, "waiting for the store"),
            result => return result,
        }
        tokio::time::sleep(STARTUP_RETRY_DELAY).await;
    }
}

/// Releases that differ only in their last number share the protocol.
fn has_own_protocol(release: Option<&str>) -> bool {
    let [own, other] =
        [Some(stagedex_core::RELEASE), release].map(|it| Some(it?.rsplit_once('.')?.0));
    own == other
}

/// Gives `peers` the settings and the protocol of the leader.
async fn follow_settings(store: Store, peers: Arc<Peers>) {
    let mut delay = STARTUP_RETRY_DELAY;
    loop {
        if let Ok(Some(leader)) = read_leader(&store).await {
            peers.set_settings(leader.settings);
            peers.set_foreign_leader(!has_own_protocol(leader.release.as_deref()));
            delay = SETTINGS_INTERVAL;
        }
        tokio::time::sleep(delay).await;
        delay = SETTINGS_INTERVAL.min(2 * delay);
    }
}
