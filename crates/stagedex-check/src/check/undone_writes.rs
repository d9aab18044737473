//! The repeat of a row write, a build or an import is refused if, and only if, a restore has undone it.

use super::model::{Commit, Model};
use super::{Promise, Report};
use crate::history::{History, Reply, Request, Write};

pub(super) fn check_undone_writes(history: &History, model: &Model, report: &mut Report) {
    for exchange in &history.exchanges {
        let (version, expected) = match (&exchange.request, &exchange.reply) {
            (Request::Write(write), Reply::Written(written))
                if write.can_share_version() || matches!(write, Write::Commit { .. }) =>
            {
                (written.version, written.undoing_version)
            }
            (request, Reply::Build(build)) if request.is_build_submission() => {
                let Some(version) = build.committed_version else {
                    if build.undoing_version.is_some() {
                        let problem = format!("{build:?} was undone without a commit");
                        report.add_violation(Promise::Idempotency, exchange, problem);
                    }
                    continue;
                };
                (version, build.undoing_version)
            }
            _ => continue,
        };
        // Any of these may have been the latest version during the exchange.
        let first = model.find_visible_version(exchange.start);
        let is_begun = |version: &u64| {
            let commit = model.commits.get(version);
            commit.is_none_or(|commit| commit.get_start() <= exchange.end)
        };
        let mut versions = (first.max(version)..=model.get_last_version()).filter(is_begun);
        if !versions.any(|latest| find_undoing_version(model, latest, version) == expected) {
            let problem = format!("no version from {first} on explains {:?}", exchange.reply);
            report.add_violation(Promise::Idempotency, exchange, problem);
        }
        if expected.is_some() {
            report.increment_statistic("repeats of undone writes");
        }
    }
}

/// Returns the restore through which the version `latest` lacks the effect of `version`.
fn find_undoing_version(model: &Model, mut latest: u64, version: u64) -> Option<u64> {
    let changes_only_indexes = matches!(
        model.commits.get(&version),
        Some(Commit::Build(build)) if build.imported_rows.is_none()
    );
    while latest > version {
        latest = match model.commits.get(&latest) {
            Some(Commit::Write(commit)) => match *commit.write {
                Write::RestoreIndexes(_) if !changes_only_indexes => latest - 1,
                Write::Restore(source) | Write::RestoreIndexes(source) => {
                    if source < version {
                        return Some(latest);
                    }
                    source.min(latest - 1)
                }
                _ => latest - 1,
            },
            _ => latest - 1,
        };
    }
    None
}
