//! Keeps a commit of an append in parts from excluding a part that is acknowledged.
//!
//! A commit writes a seal and then lists the parts. A part writes its record and then lists the
//! seals. So if a commit excludes a part, at least one of the two sees the other.
//!
//! The attempt that wrote a seal may end at any step. So a create-if-absent record decides whether the
//! seal is accepted: the attempt proposes that if it lists no excluded part, and a later request may
//! propose the opposite. Only an accepted seal permits a commit, and it is never cancelled.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use stagedex_core::{Error, Result};

use crate::transaction::WriteTransaction;

/// The records of the parts share a prefix, so that a commit can list those that it would drop.
pub(crate) const PART_DIRECTORY_NAME: &str = "parts";
/// A seal is named `PART_COUNT-NONCE`, after the attempt to commit that wrote it.
const SEAL_DIRECTORY_NAME: &str = "seals";
/// An object with a seal's name and this suffix cancels it, also if a delayed write restores the seal.
const CANCELLATION_SUFFIX: &str = "-cancelled";
/// The record with a seal's name holds whether that is accepted.
const DECISION_DIRECTORY_NAME: &str = "decisions";
/// The node that wrote an undecided seal of this age has probably ended. Only liveness depends on it.
const ABANDONED_SEAL_AGE: Duration = Duration::from_mins(1);

#[derive(Clone, Copy)]
pub(crate) enum ListingMode {
    /// For an early refusal, which a later listing repeats.
    Single,
    Confirmed,
}

pub(crate) fn create_part_count_error(part_count: u32, part_index: u32, state: &str) -> Error {
    Error::invalid_input(format!(
        "part_count is {part_count}, but part {part_index} {state}"
    ))
}

impl WriteTransaction<'_> {
    /// Returns each object that a listing of `directory_name` shows: the number
    /// with which its name starts, and its path.
    async fn list_numbers(
        &self,
        directory_name: &str,
        mode: ListingMode,
    ) -> Result<Vec<(u32, String)>> {
        let directory = self.get_file_path(directory_name);
        let objects = match mode {
            ListingMode::Single => self.writer.store.list(&directory).await?,
            ListingMode::Confirmed => self.writer.store.list_confirmed(&directory).await?,
        };
        let parse_number = |path: &str| path.rsplit('/').next()?.split('-').next()?.parse().ok();
        Ok(objects
            .into_iter()
            .filter_map(|object| Some((parse_number(&object.path)?, object.path)))
            .collect())
    }

    /// Returns the `part_count` and the path of each seal that is not cancelled.
    async fn list_active_seals(&self, mode: ListingMode) -> Result<Vec<(u32, String)>> {
        let mut objects = self.list_numbers(SEAL_DIRECTORY_NAME, mode).await?;
        let paths = objects.iter().map(|(_, path)| path);
        let cancelled_paths = paths.filter_map(|path| path.strip_suffix(CANCELLATION_SUFFIX));
        let cancelled_paths = BTreeSet::from_iter(cancelled_paths.map(String::from));
        objects.retain(|(_, path)| {
            !path.ends_with(CANCELLATION_SUFFIX) && !cancelled_paths.contains(path)
        });
        Ok(objects)
    }

    fn get_decision_path(&self, seal_path: &str) -> String {
        let name = seal_path.rsplit('/').next().unwrap_or(seal_path);
        format!("{}/{name}", self.get_file_path(DECISION_DIRECTORY_NAME))
    }

    /// Returns whether the seal at `path` is accepted, and cancels it otherwise.
    async fn decide_seal(&self, path: &str, proposal: bool) -> Result<bool> {
        let decision_path = self.get_decision_path(path);
        let is_accepted = self.propose_record(&decision_path, proposal).await?;
        if !is_accepted {
            let store = &self.writer.store;
            store
                .put_record(&format!("{path}{CANCELLATION_SUFFIX}"), &())
                .await?;
            store.delete(&[path]).await?;
        }
        Ok(is_accepted)
    }

    /// Cancels the abandoned seals of `part_counts`, and returns whether one of the others is accepted.
    pub async fn resolve_seals(&self, part_counts: RangeInclusive<u32>) -> Result<bool> {
        let store = &self.writer.store;
        let mut seals = self.list_active_seals(ListingMode::Confirmed).await?;
        seals.retain(|(part_count, _)| part_counts.contains(part_count));
        for (_, path) in seals {
            let (seal, now) = (
                store.get_object_info(&path).await?,
                store.get_store_time(&path).await?,
            );
            let is_abandoned = seal.is_some_and(|it| it.modified_time + ABANDONED_SEAL_AGE < now);
            let decision: Option<bool> = self.read_record(&self.get_decision_path(&path)).await?;
            if (decision.is_some() || is_abandoned) && self.decide_seal(&path, false).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if another attempt to commit `part_count` parts may still take effect. It may have listed
    /// the parts before the one for which this attempt is refused.
    pub async fn check_concurrent_commit(&self, part_count: u32, refusal: &Error) -> Result<()> {
        let seals = self.list_active_seals(ListingMode::Confirmed).await?;
        if seals.iter().all(|&(count, _)| count != part_count) {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "{}; the outcome is unknown, since another commit of transaction {} with that \
             part_count has not ended",
            refusal.message,
            self.id()
        )))
    }

    /// Returns the `part_count` of a commit that excludes the part, and that may take effect.
    pub async fn find_excluding_seal(
        &self,
        part_index: u32,
        mode: ListingMode,
    ) -> Result<Option<u32>> {
        let seals = self.list_active_seals(mode).await?;
        if let Some(&(part_count, _)) = seals.iter().find(|(count, _)| *count <= part_index) {
            return Ok(Some(part_count));
        }
        // A seal that does not exist was refused meanwhile, or its name was damaged in transit.
        for (_, path) in &seals {
            if self.writer.store.get_object_info(path).await?.is_none() {
                let message =
                    format!("the store listed {path}, which does not exist; repeat the part");
                return Err(Error::unavailable(message));
            }
        }
        Ok(None)
    }

    /// Fails if a part from `part_count` on has a record.
    pub async fn check_excluded_parts(&self, part_count: u32, mode: ListingMode) -> Result<()> {
        let indexes = self.list_numbers(PART_DIRECTORY_NAME, mode).await?;
        match indexes
            .into_iter()
            .map(|(index, _)| index)
            .max()
            .filter(|&index| index >= part_count)
        {
            Some(index) => Err(create_part_count_error(
                part_count,
                index,
                "has been uploaded too",
            )),
            None => Ok(()),
        }
    }

    /// Ensures that no part from `part_count` on has been acknowledged, or ever is. The seal is decided
    /// even if this future is dropped.
    pub async fn seal_parts(&self, part_count: u32) -> Result<()> {
        let (writer, table, open) = (
            self.writer.clone(),
            self.table.to_owned(),
            self.open.clone(),
        );
        let task = tokio::spawn(async move {
            WriteTransaction::new(&writer, &table, open)
                .write_seal(part_count)
                .await
        });
        task.await.map_err(Error::internal)?
    }

    async fn write_seal(&self, part_count: u32) -> Result<()> {
        let store = &self.writer.store;
        let nonce = store.environment().generate_random();
        let directory = self.get_file_path(SEAL_DIRECTORY_NAME);
        let path = format!("{directory}/{part_count}-{nonce:016x}");
        store.put_record(&path, &()).await?;
        let result = self
            .check_excluded_parts(part_count, ListingMode::Confirmed)
            .await;
        if !self.decide_seal(&path, result.is_ok()).await? {
            result?;
            return Err(Error::unavailable(format!(
                "a concurrent request of transaction {} has cancelled this commit; repeat it",
                self.id()
            )));
        }
        Ok(())
    }
}
