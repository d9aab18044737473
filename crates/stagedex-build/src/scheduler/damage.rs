//! Recomputing accepted outputs that are damaged, or that a lost worker held.

use stagedex_core::{Error, ErrorKind};

use super::{BuildKey, Scheduler, WorkerId};
use crate::job::HolderLoss;
use crate::{AttemptId, LogEntry, get_holder_url};

/// How often the output of one task is recomputed before the damage fails the build.
const MAX_INVALIDATION_COUNT: u32 = 8;

impl Scheduler {
    /// If `error` names a file that an accepted attempt of the build wrote, proposes to invalidate
    /// that attempt and returns true.
    pub fn report_damage(&mut self, key: BuildKey, error: &Error) -> bool {
        let (ErrorKind::DamagedFile { path }, Some(build)) = (&error.kind, self.builds.get(&key))
        else {
            return false;
        };
        let Some(producer) = build.logged.find_producer(path) else {
            return false;
        };
        // Otherwise, each of the holder's other files would cost its readers one more attempt.
        if self.invalidate_attempt(key, producer, error)
            && let Some(url) = get_holder_url(path)
        {
            self.invalidate_held_outputs(key, url, HolderLoss::Reported, error);
        }
        true
    }

    /// Recomputes what a disconnected or silent worker held, before any reader waits for it.
    pub(super) fn suspect_holder(&mut self, worker: WorkerId) {
        let url = (self.fleet).update_worker(worker, |worker| worker.holder_url.take());
        let Some(url) = url.flatten() else {
            return;
        };
        let error = Error::unavailable(format!("its holder {url} disconnected or is silent"));
        for key in Vec::from_iter(self.builds.keys().copied()) {
            self.invalidate_held_outputs(key, &url, HolderLoss::Suspected, &error);
        }
    }

    fn invalidate_held_outputs(
        &mut self,
        key: BuildKey,
        url: &str,
        loss: HolderLoss,
        cause: &Error,
    ) {
        let jobs = self.builds[&key].logged.list_jobs();
        let producers = jobs.flat_map(|job| job.list_lost_attempts(url, loss));
        for producer in Vec::from_iter(producers) {
            self.invalidate_attempt(key, producer, cause);
        }
    }

    /// Returns false if the invalidation of `producer` was already proposed.
    fn invalidate_attempt(&mut self, key: BuildKey, producer: AttemptId, error: &Error) -> bool {
        let build = self.builds.get_mut(&key).expect("the build exists");
        let previous = build.invalidations.get(&producer.task).copied();
        if previous.is_some_and(|(_, attempt)| attempt == producer) {
            return false;
        }
        let count = previous.map_or(1, |(count, _)| count + 1);
        build.invalidations.insert(producer.task, (count, producer));
        tracing::warn!(build_id = %build.scope.transaction, task_id = %producer.task,
            attempt_id = %producer, %error, "recomputing a damaged output");
        if count > MAX_INVALIDATION_COUNT {
            let context = format!("recomputing a file {MAX_INVALIDATION_COUNT} times did not help");
            self.fail_build(key, error.clone().with_context(context));
        } else {
            self.propose_entry(key, LogEntry::Invalidate(producer));
        }
        true
    }
}
