//! Lets processes that start together share the probes of several endpoints.
//!
//! Each endpoint has a record that counts its probes. A process accepts only a probe that began
//! after its own first read of that record, so it never relies on a server that was replaced
//! before it started. See `journal/store-client.md`.
//!
//! ```text
//! A: reads started = 4 |                                            | reads passed = 5: accepted
//! B:                   | writes started = 5, races, writes passed = 5 |
//! C:                         | reads started = 5: needs passed >= 6
//! ```

use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use stagedex_core::Result;
use tokio::sync::Semaphore;

use crate::probe::{RACER_COUNT, ROUND_COUNT};
use crate::store::{Location, RESERVED_DIRECTORY};
use crate::{ObjectVersion, Payload, Record, Store, WriteOutcome};

/// A probe takes 48 connections. The fewer a process starts at once, the more it leaves to others.
const CONCURRENT_ENDPOINT_COUNT: usize = 8;
const MIN_RACER_COUNT: usize = 3;
const INITIAL_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A probe that has not passed after this long has failed, or its process has.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ProbeStatus {
    /// The number of the latest probe that has begun.
    started_number: u64,
    /// The number of the latest probe that has passed.
    passed_number: u64,
}

impl Store {
    /// Returns once every endpoint has passed a race of conditional writes that began after this
    /// call, and fails if a race has two winners. This process races on every endpoint.
    pub async fn probe_conditional_writes(&self) -> Result<()> {
        let count = self.shared.endpoints.len();
        if count == 1 {
            return self.probe_endpoint(0).await;
        }
        let first_index = self.environment().generate_random() as usize % count;
        let permits = Semaphore::new(CONCURRENT_ENDPOINT_COUNT);
        let indexes = (0..count).map(|offset| (first_index + offset) % count);
        try_join_all(indexes.map(|index| self.share_probe(index, &permits))).await?;
        Ok(())
    }

    async fn share_probe(&self, endpoint_index: usize, permits: &Semaphore) -> Result<()> {
        let (path, environment) = (
            format!("{RESERVED_DIRECTORY}/probe-status"),
            self.environment(),
        );
        let location = self.locate_on(endpoint_index, &path)?;
        let (first_status, mut last_version) = self.read_probe_status(&location).await?;
        let (mut change_time, mut interval) = (environment.now(), INITIAL_POLL_INTERVAL);
        loop {
            let permit = permits.acquire().await;
            let (mut status, version) = self.read_probe_status(&location).await?;
            if status.passed_number > first_status.started_number {
                // That probe did not pass through this process's network path, which may have a proxy.
                // The races on all endpoints together have about the size of one probe.
                let racer_count = (ROUND_COUNT * RACER_COUNT / self.count_endpoints())
                    .clamp(MIN_RACER_COUNT, RACER_COUNT);
                let race = self.race_on_endpoint(endpoint_index, 1, racer_count);
                return race.await.map(drop);
            }
            if version != last_version {
                (last_version, change_time) = (version.clone(), environment.now());
            }
            let is_running = status.passed_number < status.started_number
                && environment.now() < change_time + PROBE_TIMEOUT;
            if !is_running {
                status.started_number += 1;
                let payload = Payload::encode(&status);
                let claim = self.write_conditionally(&location, payload, version.as_ref());
                match claim.await? {
                    WriteOutcome::Applied(version) => {
                        self.probe_endpoint(endpoint_index).await?;
                        status.passed_number = status.started_number;
                        let payload = Payload::encode(&status);
                        let write = self.write_conditionally(&location, payload, Some(&version));
                        return write.await.map(drop);
                    }
                    // A store that refuses every write has an unchanged record.
                    _ if environment.now() >= change_time + 2 * PROBE_TIMEOUT => {
                        return self.probe_endpoint(endpoint_index).await;
                    }
                    _ => {}
                }
            }
            drop(permit);
            environment.sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(2 * interval);
        }
    }

    /// A missing or damaged record counts no probes.
    async fn read_probe_status(
        &self,
        location: &Location<'_>,
    ) -> Result<(ProbeStatus, Option<ObjectVersion>)> {
        match self.read_payload_at(location).await {
            Ok(Some(Record { value, version, .. })) => {
                Ok((value.decode().unwrap_or_default(), Some(version)))
            }
            Ok(None) => Ok(Default::default()),
            Err(error) if error.is_retryable() => Err(error),
            Err(_) => {
                let version = self.read_object_version_at(location).await?;
                Ok((ProbeStatus::default(), version))
            }
        }
    }
}
