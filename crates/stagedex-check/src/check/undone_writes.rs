//! The repeat of a row write is refused if, and only if, a restore has undone it.

use super::model::{Commit, Model};
use super::{Promise, Report};
use crate::history::{History, Reply, Request, Write};

pub(super) fn check_undone_writes(history: &History, model: &Model, report: &mut Report) {
    for exchange in &history.exchanges {
        let (Request::Write(write), Reply::Written(written)) = (&exchange.request, &exchange.reply)
        else {
            continue;
        };
        if !(write.can_share_version() || matches!(write, Write::Commit { .. })) {
            continue;
        }
        // Any of these may have been the latest version during the exchange.
        let first = model.find_visible_version(exchange.start);
        let is_begun = |version: &u64| {
            let commit = model.commits.get(version);
            commit.is_none_or(|commit| commit.get_start() <= exchange.end)
        };
        let mut versions = (first.max(written.version)..=model.get_last_version()).filter(is_begun);
        let expected = written.undoing_version;
        if !versions.any(|latest| find_undoing_version(model, latest, written.version) == expected)
        {
            let problem = format!("no version from {first} on explains {written:?}");
            report.add_violation(Promise::Idempotency, exchange, problem);
        }
        if expected.is_some() {
            report.increment_statistic("repeats of undone writes");
        }
    }
}

/// Returns the restore through which the version `latest` lacks the rows that `version` wrote.
fn find_undoing_version(model: &Model, mut latest: u64, version: u64) -> Option<u64> {
    while latest > version {
        latest = match model.commits.get(&latest) {
            Some(Commit::Write(commit)) => match *commit.write {
                Write::Restore(source) if source < version => return Some(latest),
                Write::Restore(source) => source.min(latest - 1),
                _ => latest - 1,
            },
            _ => latest - 1,
        };
    }
    None
}
