//! Replaces a leader that has lost one of the store's endpoints, if a standby has not.
//!
//! The lease proves only that its own endpoint is reachable, but commits need all. An endpoint that
//! is slow or down for every coordinator is no reason for a new term. So the leader only names the
//! endpoint in its lease, and a standby that reaches it takes over.
//! See `journal/bugs/h21-leader-without-one-endpoint.md`.

use std::time::Duration;

use stagedex_storage::Store;

/// Whether `check` succeeds within a quarter of `lease_timeout`. Leader and standby both use this.
async fn is_prompt(
    store: &Store,
    lease_timeout: Duration,
    check: impl Future<Output = bool>,
) -> bool {
    let result = store.environment().timeout(lease_timeout / 4, check).await;
    result == Some(true)
}

/// Calls `on_change` with the index of an endpoint that the leader has lost, and with `None` as
/// soon as that answers again.
pub(crate) async fn watch_endpoints(
    store: &Store,
    lease_timeout: Duration,
    on_change: impl Fn(Option<usize>),
) -> ! {
    let tolerant_store = store
        .with_min_attempt_timeout(lease_timeout)
        .with_retry_timeout(lease_timeout);
    loop {
        store.environment().sleep(lease_timeout).await;
        // The lease covers a single endpoint.
        if store.count_endpoints() == 1 {
            continue;
        }
        let Err((index, error)) = tolerant_store.check_endpoints().await else {
            continue;
        };
        tracing::warn!(index, %error, "one of --store-endpoints is unreachable");
        on_change(Some(index));
        let check = || async { store.check_endpoint(index).await.is_ok() };
        while !is_prompt(store, lease_timeout, check()).await {
            store.environment().sleep(lease_timeout / 8).await;
        }
        on_change(None);
    }
}

/// A standby's evidence that it would be the better leader.
#[derive(Default)]
pub(crate) struct EndpointComparison {
    /// The leader's epoch, its lost endpoint, and since when this standby has reached that.
    advantage: Option<((u64, usize), Duration)>,
}

impl EndpointComparison {
    /// Call it after each read of the lease. Returns true once the leader's lost endpoint has
    /// answered every check for `lease_timeout`, and all others answer too. If the endpoint has
    /// recovered for the leader as well, its lease says so sooner.
    pub async fn is_standby_better(
        &mut self,
        store: &Store,
        lease_timeout: Duration,
        epoch_and_index: Option<(u64, usize)>,
    ) -> bool {
        let (previous, now) = (self.advantage.take(), store.environment().now());
        let Some(loss @ (_, index)) = epoch_and_index else {
            return false;
        };
        let check = async { store.check_endpoint(index).await.is_ok() };
        if !is_prompt(store, lease_timeout, check).await {
            return false;
        }
        let previous = previous.filter(|(previous_loss, _)| *previous_loss == loss);
        let start_time = previous.map_or(store.environment().now(), |(_, time)| time);
        let check_all = async { store.check_endpoints().await.is_ok() };
        let is_due = now >= start_time + lease_timeout;
        if is_due && !is_prompt(store, lease_timeout, check_all).await {
            return false;
        }
        self.advantage = Some((loss, start_time));
        is_due
    }
}
