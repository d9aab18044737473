//! The outcome of each build, and the conflict rule.

use std::collections::BTreeMap;

use super::model::{Commit, Model};
use super::operations::{get_first_start, group_attempts};
use super::publication::check_replacement;
use super::{Promise, Report};
use crate::history::{
    ALL_INDEXES, Build, BuildState, Exchange, History, IndexName, Reply, Request, Time, Write,
};
use crate::rows::Row;

pub(super) struct ObservedBuild<'a> {
    pub names: &'a [IndexName],
    /// The rows of an import, which has no `names`.
    pub imported_rows: Option<&'a [Row]>,
    /// Set if `imported_rows` replace all others.
    pub since_version: Option<u64>,
    /// Whether it waits to be published.
    pub is_staged: bool,
    /// The start of the first attempt to submit it.
    pub start: Time,
    /// The first final state that was seen, or else the last state.
    pub build: &'a Build,
    /// The exchange that returned `build`.
    pub exchange: &'a Exchange,
}

pub(super) type Builds<'a> = BTreeMap<&'a str, ObservedBuild<'a>>;

pub(super) fn resolve_builds<'a>(history: &'a History, report: &mut Report) -> Builds<'a> {
    let first_starts: BTreeMap<_, _> = group_attempts(history)
        .map(|attempts| (&attempts[0].idempotency_key, get_first_start(&attempts)))
        .collect();
    let mut builds = Builds::new();
    for exchange in &history.exchanges {
        let Reply::Build(build) = &exchange.reply else {
            continue;
        };
        if let Some(observed) = builds.get_mut(build.build_id.as_str()) {
            update_build(observed, build, exchange, report);
            continue;
        }
        let definition = match &exchange.request {
            Request::StartBuild(names) => Some((names.as_slice(), None)),
            Request::StartPurge | Request::StageBuild => Some((&ALL_INDEXES[..], None)),
            Request::StartImport { rows, .. } | Request::StartReplacement { rows, .. } => {
                Some((&[][..], Some(rows.as_slice())))
            }
            Request::RetryBuild(id) => builds
                .get(id.as_str())
                .map(|retried| (retried.names, retried.imported_rows)),
            _ => None,
        };
        let (Some((names, imported_rows)), Some(&start)) =
            (definition, first_starts.get(&exchange.idempotency_key))
        else {
            let problem = format!("build {} was never submitted", build.build_id);
            report.add_violation(Promise::SingleBuildOutcome, exchange, problem);
            continue;
        };
        let observed = ObservedBuild {
            names,
            imported_rows,
            since_version: match exchange.request {
                Request::StartReplacement { since_version, .. } => Some(since_version),
                _ => None,
            },
            is_staged: matches!(
                exchange.request,
                Request::StageBuild
                    | Request::StartReplacement {
                        is_staged: true,
                        ..
                    }
            ),
            start,
            build,
            exchange,
        };
        builds.insert(&build.build_id, observed);
    }
    for observed in builds.values() {
        check_final_state(history, observed, report);
    }
    builds
}

fn update_build<'a>(
    observed: &mut ObservedBuild<'a>,
    build: &'a Build,
    exchange: &'a Exchange,
    report: &mut Report,
) {
    let get_outcome = |build: &Build| (build.state, build.base_version, build.committed_version);
    let is_concurrent_read = !build.state.is_final() && exchange.start <= observed.exchange.end;
    if !observed.build.state.is_final() {
        (observed.build, observed.exchange) = (build, exchange);
    } else if get_outcome(build) != get_outcome(observed.build) && !is_concurrent_read {
        let problem = format!("{:?} became {build:?}", observed.build);
        report.add_violation(Promise::SingleBuildOutcome, exchange, problem);
    }
}

fn check_final_state(history: &History, observed: &ObservedBuild, report: &mut Report) {
    let (build, exchange) = (observed.build, observed.exchange);
    let kind = observed.imported_rows.map_or("builds", |_| "imports");
    report.increment_statistic(&format!("{kind} {:?}", build.state).to_lowercase());
    let mut faults = history.list_faults(observed.start, exchange.end);
    let has_fault = faults.next().is_some();
    let abort = Request::AbortBuild(build.build_id.clone());
    let is_abort_requested = history.exchanges.iter().any(|other| other.request == abort);
    let is_committed = build.state == BuildState::Committed;
    let (promise, problem) = match build.state {
        // A drop deletes the record of the build that it aborts.
        BuildState::Running
            if history.find_drop().is_some() && exchange.idempotency_key.is_some() =>
        {
            return;
        }
        BuildState::Running | BuildState::Staged => (Promise::Progress, "never ended"),
        BuildState::Failed if !has_fault => (Promise::SingleBuildOutcome, "failed without a fault"),
        BuildState::Aborted if !has_fault && !is_abort_requested => {
            (Promise::SingleBuildOutcome, "was aborted without a cause")
        }
        _ if is_committed != build.committed_version.is_some() => {
            (Promise::SingleBuildOutcome, "contradicts its state")
        }
        _ => return,
    };
    report.add_violation(promise, exchange, format!("{build:?} {problem}"));
}

pub(super) fn check_conflicts(builds: &Builds, model: &Model, report: &mut Report) {
    for observed in builds.values() {
        let build = observed.build;
        if let Some(since_version) = observed.since_version {
            check_replacement(observed, since_version, model, report);
            continue;
        }
        let mut later_commits = model.commits.range(build.base_version + 1..);
        let winner = later_commits.find(|(_, commit)| match commit {
            Commit::Write(write) => match write.write {
                Write::Restore(_) | Write::RestoreIndexes(_) => true,
                Write::DropIndex(name) => observed.names.contains(name),
                _ => false,
            },
            Commit::Build(other) => {
                other.since_version.is_some()
                    || other.names.iter().any(|name| observed.names.contains(name))
            }
        });
        let problem = match (build.state, winner) {
            // Like any append, an import may commit after a restore.
            (BuildState::Committed, _) if observed.imported_rows.is_some() => continue,
            (BuildState::Committed, Some((&version, _)))
                if Some(version) != build.committed_version =>
            {
                format!("{build:?} was not refused, although version {version} conflicts")
            }
            (BuildState::Committed, None) => format!("{build:?} precedes its base version"),
            (BuildState::Conflict, _)
                if winner.is_none_or(|(_, commit)| commit.get_start() > observed.exchange.end) =>
            {
                format!("{build:?} was refused, although no commit conflicts")
            }
            _ => continue,
        };
        report.add_violation(Promise::ConflictRule, observed.exchange, problem);
    }
}
