//! Cleanup must delete all garbage in time, and nothing else.

use std::collections::BTreeSet;

use super::builds::Builds;
use super::model::Model;
use super::{Promise, Report};
use crate::history::{Exchange, Files, History, Reply, Request, Time};

/// The archive's record, and its last chunk of each of three kinds.
const MIN_ARCHIVE_OBJECT_COUNT: usize = 4;
/// The capacity of the archive's smallest kind of chunk.
const TRANSACTIONS_PER_ARCHIVE_CHUNK: usize = 64;

/// The objects that may remain of an idle table.
pub(crate) struct ExpectedObjects {
    paths: BTreeSet<String>,
    /// No version refers to the archive, whose keys are like those of other metadata.
    max_archive_object_count: usize,
}

impl ExpectedObjects {
    pub fn new(latest_files: &Files) -> Self {
        let paths: BTreeSet<_> = latest_files
            .files
            .iter()
            .map(|file| file.path.clone())
            .collect();
        let transaction_numbers = paths
            .iter()
            .filter_map(|path| parse_transaction_number(path));
        let chunk_count = transaction_numbers.max().unwrap_or(0) / TRANSACTIONS_PER_ARCHIVE_CHUNK;
        Self {
            paths,
            max_archive_object_count: MIN_ARCHIVE_OBJECT_COUNT + chunk_count,
        }
    }

    pub fn apply_drop(&mut self) {
        self.paths.clear();
    }

    /// Returns the unexpected `paths`. Metadata counts only if the archive cannot explain it.
    pub fn list_garbage<'a>(&self, paths: &'a [String]) -> Vec<&'a String> {
        let unreferenced = paths.iter().filter(|path| !self.paths.contains(*path));
        let (metadata, mut garbage): (Vec<_>, Vec<_>) =
            unreferenced.partition(|path| path.contains("/metadata/"));
        garbage.extend(metadata.into_iter().skip(self.max_archive_object_count));
        garbage
    }
}

/// Parses `.../files/HASH/NUMBER-NONCE/NAME`.
fn parse_transaction_number(path: &str) -> Option<usize> {
    let transaction_id = path.split_once("/files/")?.1.split('/').nth(1)?;
    transaction_id.split_once('-')?.0.parse().ok()
}

pub(super) fn check_cleanup(
    history: &History,
    builds: &Builds,
    model: &Model,
    report: &mut Report,
) {
    let idle_start = find_idle_start(history, model);
    let expiry_deadline = idle_start + history.timers.get_expiry_limit_ms();
    let orphan_limit_ms = history.timers.get_orphan_limit_ms();
    let mut expected_objects = None;
    for exchange in &history.exchanges {
        match (&exchange.reply, &mut expected_objects) {
            (Reply::Versions(entries), _)
                if entries.len() > 1 && exchange.start > expiry_deadline =>
            {
                let problem = format!("{} versions remain after {expiry_deadline}", entries.len());
                report.add_violation(Promise::Cleanup, exchange, problem);
            }
            (Reply::Files(files), _) => expected_objects = Some(ExpectedObjects::new(files)),
            (Reply::Dropped, Some(expected)) => expected.apply_drop(),
            (Reply::Objects(paths), Some(expected)) => {
                let idle_ms = exchange.start.saturating_sub(idle_start);
                report.raise_statistic("idle time at the last listing, ms", idle_ms);
                check_files_exist(exchange, expected, paths, report);
                let mut overdue = expected.list_garbage(paths);
                if exchange.start <= idle_start + orphan_limit_ms {
                    continue;
                }
                // Files of old versions become orphans only when those expire.
                if exchange.start <= expiry_deadline + orphan_limit_ms {
                    overdue.retain(|path| is_from_uncommitted_build(path, builds));
                }
                if let Some(path) = overdue.first() {
                    let problem = format!("{} orphans remain, such as {path}", overdue.len());
                    report.add_violation(Promise::Cleanup, exchange, problem);
                }
            }
            _ => {}
        }
    }
}

/// Returns the time of the last fault, commit, write or use of a version before cleanup is observed.
fn find_idle_start(history: &History, model: &Model) -> Time {
    let exchanges = history.exchanges.iter();
    let activity = exchanges.take_while(|exchange| exchange.request != Request::ListFiles);
    activity
        .map(|exchange| exchange.end)
        .chain(history.faults.iter().map(|fault| fault.end))
        .chain(history.find_drop().map(|exchange| exchange.end))
        .chain(model.get_visible_time(model.get_last_version()))
        .max()
        .unwrap_or(0)
}

fn is_from_uncommitted_build(path: &str, builds: &Builds) -> bool {
    let mut path_builds = path.split('/').filter_map(|part| builds.get(part));
    // The files of a staged build expire like a version.
    path_builds.any(|observed| observed.build.committed_version.is_none() && !observed.is_staged)
}

fn check_files_exist(
    exchange: &Exchange,
    expected: &ExpectedObjects,
    paths: &[String],
    report: &mut Report,
) {
    let listed: BTreeSet<_> = paths.iter().collect();
    if let Some(path) = expected.paths.iter().find(|path| !listed.contains(path)) {
        let problem = format!("{path} of the latest version is missing");
        report.add_violation(Promise::IntactFiles, exchange, problem);
    }
}
