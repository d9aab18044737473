//! The start-up check that the store's conditional writes are atomic, and that it lists and deletes.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use stagedex_core::{Error, Result};

use crate::store::{Location, RESERVED_DIRECTORY};
use crate::{ObjectInfo, ObjectVersion, Payload, Store, WriteOutcome};

pub(crate) const ROUND_COUNT: usize = 3;
pub(crate) const RACER_COUNT: usize = 16;
/// An older probe object belongs to a process that died while probing.
const ABANDONED_AGE: Duration = Duration::from_secs(600);

impl Store {
    /// Runs [`Self::race_on_endpoint`] at its full size, and checks that deletions have an effect.
    pub(crate) async fn probe_endpoint(&self, endpoint_index: usize) -> Result<()> {
        let race = self.race_on_endpoint(endpoint_index, ROUND_COUNT, RACER_COUNT);
        let paths = race.await?;
        let objects = self.list_on(endpoint_index, &get_directory()).await?;
        // A delayed attempt of a write may bring one object back, but hardly all.
        if paths.chunks(1).all(|path| contains_any(&objects, path)) {
            return Err(create_ignored_error("delete"));
        }
        Ok(())
    }

    /// Races conditional writes on one endpoint and fails if any race has two winners, or if a listing
    /// omits their objects. Returns the paths that it has deleted afterwards.
    ///
    /// A sequential check is not enough: some stores test the condition and write without a lock.
    pub(crate) async fn race_on_endpoint(
        &self,
        endpoint_index: usize,
        round_count: usize,
        racer_count: usize,
    ) -> Result<Vec<String>> {
        let directory = get_directory();
        let probe_id = self.environment().generate_random();
        let mut paths: Vec<_> = (0..round_count)
            .map(|round| format!("{directory}/{probe_id:016x}-{round}"))
            .collect();
        let rounds = paths.iter().map(|path| async {
            let location = self.locate_on(endpoint_index, path)?;
            let race = |expected| self.race_writes(&location, expected, racer_count);
            let version = get_only_winner(race(None).await?, racer_count, "If-None-Match")?;
            let mut versions = race(Some(version.clone())).await?;
            // An ETag has no checksum, so a second one must confirm that no write can win.
            if versions.is_empty()
                && let Some(record) = self.read_payload_at(&location).await?
                && record.version != version
            {
                versions = race(Some(record.version)).await?;
            }
            get_only_winner(versions, racer_count, "If-Match")
        });
        let result = try_join_all(rounds).await;

        let objects = self.list_on(endpoint_index, &directory).await?;
        let is_listed = contains_any(&objects, &paths);
        let times = objects.iter().map(|object| object.modified_time);
        let latest_time = times.max().unwrap_or_default();
        let abandoned = objects
            .into_iter()
            .filter(|object| object.modified_time + ABANDONED_AGE < latest_time);
        paths.extend(abandoned.map(|object| object.path));
        let keys = paths.iter().map(|path| self.parse_key(path));
        self.delete_on(endpoint_index, keys.collect::<Result<_>>()?)
            .await
            .map_err(|failure| failure.error)?;
        result?;
        if !is_listed {
            return Err(create_ignored_error("list"));
        }
        Ok(paths)
    }

    /// Finds out whether any endpoint applies a write with `If-Match` to a missing key, as MinIO of
    /// January 2025 does. [`Self::updates_missing_keys`] then has the result.
    pub async fn probe_updates_of_missing_keys(&self) -> Result<()> {
        let probe_id = self.environment().generate_random();
        let path = &format!("{}/{probe_id:016x}-missing", get_directory());
        let probes = (0..self.count_endpoints()).map(|index| async move {
            let location = self.locate_on(index, path)?;
            let WriteOutcome::Applied(version) =
                (self.write_conditionally(&location, Payload::encode(&()), None)).await?
            else {
                return Err(Error::unavailable(format!("cannot create {path}")));
            };
            let delete = || self.delete_on(index, vec![location.key.clone()]);
            delete().await.map_err(|failure| failure.error)?;
            let update = self.write_conditionally(&location, Payload::encode(&()), Some(&version));
            match update.await? {
                WriteOutcome::Refused => Ok(false),
                WriteOutcome::Unknown(error) => Err(error),
                WriteOutcome::Applied(_) => delete().await.map(|()| true).map_err(|it| it.error),
            }
        });
        let is_applied = try_join_all(probes).await?.contains(&true);
        (self.shared.updates_missing_keys).store(is_applied, Ordering::Relaxed);
        Ok(())
    }

    /// Whether a delayed update may bring back a record that was lost. False until it is probed.
    pub fn updates_missing_keys(&self) -> bool {
        self.shared.updates_missing_keys.load(Ordering::Relaxed)
    }

    /// Returns the versions that the winners wrote.
    async fn race_writes(
        &self,
        location: &Location<'_>,
        expected: Option<ObjectVersion>,
        racer_count: usize,
    ) -> Result<Vec<ObjectVersion>> {
        let writes = (0..racer_count)
            .map(|_| self.write_conditionally(location, Payload::encode(&()), expected.as_ref()));
        let mut versions = Vec::new();
        let mut unknown_cause = None;
        for outcome in try_join_all(writes).await? {
            match outcome {
                WriteOutcome::Applied(version) => versions.push(version),
                WriteOutcome::Refused => {}
                WriteOutcome::Unknown(error) => unknown_cause = Some(error),
            }
        }
        match unknown_cause {
            Some(error) if versions.is_empty() => Err(error),
            _ => Ok(versions),
        }
    }
}

fn get_directory() -> String {
    format!("{RESERVED_DIRECTORY}/probe")
}

fn contains_any(objects: &[ObjectInfo], paths: &[String]) -> bool {
    objects.iter().any(|object| paths.contains(&object.path))
}

fn create_ignored_error(operation: &str) -> Error {
    Error::invalid_input(format!(
        "the store did not {operation} the objects that were just written to {:?}",
        get_directory()
    ))
}

fn get_only_winner(
    mut versions: Vec<ObjectVersion>,
    racer_count: usize,
    condition: &str,
) -> Result<ObjectVersion> {
    match versions.len() {
        1 => Ok(versions.remove(0)),
        winner_count => Err(Error::invalid_input(format!(
            "the store applied {winner_count} of {racer_count} concurrent writes with one \
             {condition} condition, instead of exactly one; Stagedex needs atomic conditional writes"
        ))),
    }
}
