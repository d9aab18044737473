//! The recorded endpoint list. Nodes with different lists would look for a key in different stores.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use object_store::GetOptions;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};

use crate::record::decode_write_id;
use crate::retry::{Failure, SMALL_REQUEST_TIMEOUT};
use crate::store::{HEAD_DIRECTORY, Location, RESERVED_DIRECTORY};
use crate::{Payload, Store};

/// A new process has no expired token, so a refusal that lasts this long means a wrong key.
const FIRST_ACCESS_RETRY_TIMEOUT: Duration = Duration::from_secs(5);

/// What each endpoint records about itself. The list is empty for a single endpoint.
///
/// Format 1 stored the same fields by position.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Membership {
    urls: Vec<String>,
    endpoint_index: usize,
}

impl Membership {
    fn format_urls(&self) -> String {
        if self.urls.is_empty() {
            "at most one endpoint".into()
        } else {
            format!("{:?}", self.urls.join(","))
        }
    }
}

fn get_record_path() -> String {
    format!("{RESERVED_DIRECTORY}/endpoints")
}

/// Exists on an only endpoint from before its record until a write of a head has been confirmed
/// there. A head alone proves no table: MinIO stores the unconfirmed swaps that reach it while it
/// lacks its volume.
fn get_unused_marker_path() -> String {
    format!("{RESERVED_DIRECTORY}/unused")
}

impl Store {
    /// Fails if the store keeps refusing the token of a process that has just started.
    pub(crate) async fn check_token(&self) -> Result<()> {
        let store = self.with_retry_timeout(FIRST_ACCESS_RETRY_TIMEOUT);
        match store.request_record(0).await? {
            Err(Failure::TokenRefused(message)) => Err(Error::invalid_input(format!(
                "the store refuses the credentials: {message}"
            ))),
            _ => Ok(()),
        }
    }

    /// Fails, with its index, if [`Self::check_endpoint`] does for an endpoint. A single endpoint
    /// is checked only if its writes are.
    pub async fn check_endpoints(&self) -> Result<(), (usize, Error)> {
        let check = async |index| self.check_endpoint(index).await.map_err(|it| (index, it));
        if self.count_endpoints() > 1 || self.must_check_writes() {
            try_join_all((0..self.shared.endpoints.len()).map(check)).await?;
        }
        Ok(())
    }

    /// Fails if the endpoint at `index` stays unreachable for the retry timeout, or has lost its data.
    pub async fn check_endpoint(&self, index: usize) -> Result<()> {
        if index >= self.shared.endpoints.len() {
            let message = format!("--store-endpoints has no index {index}");
            return Err(Error::invalid_input(message));
        }
        let result = self.require_record(index).await;
        result.map_err(|failure| failure.into_error("read", &get_record_path()))
    }

    /// Fails transiently if the endpoint at `index` stays unreachable, or has lost its record, as after
    /// a restart without its volume.
    async fn require_record(&self, index: usize) -> Result<(), Failure> {
        let request = || async {
            let result = self.request_record(index).await;
            result.unwrap_or_else(|error| Err(Failure::Permanent(error.message)))
        };
        let has_record = self.shared.has_endpoint_records.load(Ordering::Relaxed);
        if has_record && !self.shared.is_volume_bound.load(Ordering::Relaxed) {
            self.bind_volume().await;
        }
        let mut result = request().await;
        // The status of one response may be damaged.
        if has_record && matches!(result, Err(Failure::NotFound)) {
            result = request().await;
        }
        match result {
            Err(Failure::NotFound) if has_record => Err(Failure::Transient(format!(
                "the store's endpoint at index {index} has lost its data; start it on its own \
                 volume, or restart this node if it was started without that volume"
            ))),
            Err(failure) if failure.is_transient() => Err(failure),
            _ => Ok(()),
        }
    }

    /// Binds this process to the current record of the only endpoint, if that has a table. A process
    /// that starts on an empty store cannot tell a new store from one that lacks its volume, so the
    /// first volume with a table replaces the one that it started on. The next check repeats a
    /// failed attempt.
    async fn bind_volume(&self) {
        if matches!(self.has_objects(HEAD_DIRECTORY).await, Ok(true))
            && matches!(
                self.get_object_info(&get_unused_marker_path()).await,
                Ok(None)
            )
            && matches!(
                self.check_membership(&Membership::default()).await,
                Ok(true)
            )
        {
            self.shared.is_volume_bound.store(true, Ordering::Relaxed);
        }
    }

    /// Lets every process bind to this volume, if the confirmed write to `path` was that of a head.
    /// The next such write repeats a failed attempt.
    pub(crate) async fn mark_volume_as_used(&self, path: &str) {
        if self.shared.has_endpoint_records.load(Ordering::Relaxed)
            && !self.shared.is_volume_bound.load(Ordering::Relaxed)
            && path.split('/').next() == Some(HEAD_DIRECTORY)
        {
            let store = self.with_retry_timeout(Duration::ZERO);
            if store.delete(&[get_unused_marker_path()]).await.is_ok() {
                store.bind_volume().await;
            }
        }
    }

    /// Runs [`Self::require_record`] for a PUT to `location`. It makes no retry, which could reach the
    /// endpoint after a restart with its volume, so the caller must repeat the PUT instead.
    pub(crate) fn confirm_volume(
        &self,
        location: &Location<'_>,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<(), Failure>> {
        let store = self.with_retry_timeout(Duration::ZERO);
        let (store, index) = (
            store.with_min_attempt_timeout(timeout),
            location.endpoint_index,
        );
        async move { store.require_record(index).await }.boxed()
    }

    /// Whether each write must be accompanied by [`Self::confirm_volume`]. On one endpoint that is
    /// empty, a commit fails by itself, unless the store applies its condition to a missing head.
    pub(crate) fn must_check_writes(&self) -> bool {
        (self.count_endpoints() > 1 || self.updates_missing_keys())
            && self.shared.has_endpoint_records.load(Ordering::Relaxed)
    }

    /// Runs [`Self::confirm_volume`] for an upload whose PUT was not checked. Otherwise a file could
    /// reach an only endpoint while it is empty, and its commit the same endpoint with its volume.
    /// A cloud service has no volume to lose.
    pub(crate) async fn check_upload(
        &self,
        location: &Location<'_>,
        timeout: Duration,
    ) -> Result<(), Failure> {
        let has_record = self.shared.has_endpoint_records.load(Ordering::Relaxed);
        if !has_record || self.must_check_writes() || self.get_cloud_provider().is_some() {
            return Ok(());
        }
        self.confirm_volume(location, timeout).await
    }

    /// A record of another write counts as missing: a node that starts on an empty store writes one.
    async fn request_record(&self, endpoint_index: usize) -> Result<Result<(), Failure>> {
        let path = get_record_path();
        let (location, options) = (self.locate_on(endpoint_index, &path)?, GetOptions::new());
        let response = self.download(&location, &options, SMALL_REQUEST_TIMEOUT, None);
        Ok(response.await.and_then(|(_, body)| {
            let expected = *self.shared.record_write_ids[endpoint_index].lock();
            match (decode_write_id(&path, body.into_bytes()), expected) {
                (Ok(write_id), Some(expected)) if write_id != expected => Err(Failure::NotFound),
                _ => Ok(()),
            }
        }))
    }

    /// Compares `urls` with the list on every endpoint, and records it on a new store.
    pub(crate) async fn check_endpoint_list(&self, urls: &[String]) -> Result<()> {
        let urls = if urls.len() > 1 { urls } else { &[] };
        let memberships: Vec<_> = (0..self.shared.endpoints.len())
            .map(|endpoint_index| Membership {
                urls: urls
                    .iter()
                    .map(|url| url.trim_end_matches('/').into())
                    .collect(),
                endpoint_index,
            })
            .collect();
        let (first, others) = (&memberships[0], &memberships[1..]);
        // The first endpoint is written last and read first. If it has its record, an endpoint
        // without one has lost its data.
        let is_initialized = self.check_membership(first).await?;
        let checks = others.iter().map(|other| self.check_membership(other));
        let are_recorded = try_join_all(checks).await?;
        let report_loss = |index: usize| {
            Err(Error::invalid_input(format!(
                "--store-endpoints: {} is in the recorded list but has lost its data",
                urls[index]
            )))
        };
        if !is_initialized {
            // No node writes data before the first endpoint has its record. Another node may have
            // done both since that record was read.
            if are_recorded.contains(&true)
                && self.has_objects("").await?
                && !self.check_membership(first).await?
            {
                return report_loss(0);
            }
            if !self.shared.is_volume_bound.load(Ordering::Relaxed) {
                // A refusal means that another node has written it.
                _ = self.create_record(&get_unused_marker_path(), &()).await?;
            }
            try_join_all(others.iter().map(|other| self.record_membership(other))).await?;
            return self.record_membership(first).await;
        }
        match are_recorded.iter().position(|is_recorded| !is_recorded) {
            Some(index) => report_loss(index + 1),
            None => Ok(()),
        }
    }

    /// Returns whether the endpoint has a record, and fails if that differs from `expected`.
    async fn check_membership(&self, expected: &Membership) -> Result<bool> {
        let path = get_record_path();
        let location = self.locate_on(expected.endpoint_index, &path)?;
        let Some((record, write_id)) = self.read_payload_and_write_id(&location).await? else {
            return Ok(false);
        };
        let recorded = record.value.decode_versioned::<Membership, Membership>()?;
        if recorded.urls != expected.urls {
            return Err(Error::invalid_input(format!(
                "--store-endpoints lists {}, but the store was created with {}",
                expected.format_urls(),
                recorded.format_urls()
            )));
        }
        if recorded.endpoint_index != expected.endpoint_index {
            return Err(Error::invalid_input(format!(
                "--store-endpoints: the store at index {} holds the data of index {}",
                expected.endpoint_index, recorded.endpoint_index
            )));
        }
        *self.shared.record_write_ids[expected.endpoint_index].lock() = Some(write_id);
        Ok(true)
    }

    async fn record_membership(&self, membership: &Membership) -> Result<()> {
        let path = get_record_path();
        let location = self.locate_on(membership.endpoint_index, &path)?;
        // Whoever wins, the record that is read next decides.
        _ = self
            .write_conditionally(&location, Payload::encode(membership), None)
            .await?;
        if self.check_membership(membership).await? {
            Ok(())
        } else {
            Err(Error::unavailable(format!("cannot write {path}")))
        }
    }
}
