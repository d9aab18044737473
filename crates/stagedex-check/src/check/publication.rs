//! When a staged build may answer and commit, and which writes refuse a replacement.

use super::builds::{Builds, ObservedBuild};
use super::model::{Commit, Model};
use super::{Promise, Report};
use crate::history::{BuildState, Exchange, History, Query, Reply, Request, Time};

pub(super) fn check_publications(history: &History, builds: &Builds, report: &mut Report) {
    for (&build_id, observed) in builds.iter().filter(|(_, it)| it.is_staged) {
        let find_start = |request: Request| {
            let exchanges = history.exchanges.iter().filter(|it| it.request == request);
            exchanges.map(|it| it.start).min().unwrap_or(Time::MAX)
        };
        let publish = Request::PublishBuild(build_id.into());
        let publish_start = find_start(publish.clone());
        let decision_start = publish_start.min(find_start(Request::AbortBuild(build_id.into())));
        let (state, mut add_violation) = (
            observed.build.state,
            |exchange: &Exchange, problem: &str| {
                report.add_violation(
                    Promise::Publication,
                    exchange,
                    format!("build {build_id} {problem}"),
                );
            },
        );
        if state == BuildState::Committed && publish_start > observed.exchange.end {
            add_violation(
                observed.exchange,
                "committed without a request to publish it",
            );
        }
        // The first reply that shows the build as no longer staged.
        let mut end_time = Time::MAX;
        for exchange in &history.exchanges {
            let is_after_end = exchange.start > end_time;
            let is_query = matches!(&exchange.request,
                Request::Query(Query { staged_build: Some(id), .. }) if id == build_id);
            let is_refused = exchange.reply.has_status(409);
            match &exchange.reply {
                Reply::Build(build) if build.build_id != build_id => {}
                Reply::Build(build) if build.state == BuildState::Staged && is_after_end => {
                    add_violation(exchange, "is staged again");
                }
                Reply::Build(build) if build.state.is_final() || exchange.request == publish => {
                    end_time = end_time.min(exchange.end);
                }
                Reply::Rows(_) if is_query && is_after_end => {
                    add_violation(exchange, "answered after it was published or had ended");
                }
                _ if is_refused
                    && exchange.request == publish
                    && state == BuildState::Committed =>
                {
                    add_violation(exchange, "committed, but its publication was refused");
                }
                _ if is_refused
                    && is_query
                    && exchange.end < decision_start
                    && matches!(state, BuildState::Committed | BuildState::Aborted) =>
                {
                    add_violation(exchange, "refused a query while it was staged");
                }
                _ => {}
            }
        }
    }
}

pub(super) fn check_replacement(
    observed: &ObservedBuild,
    since_version: u64,
    model: &Model,
    report: &mut Report,
) {
    let build = observed.build;
    let later_commits = model.commits.range(since_version + 1..);
    let mut writes = later_commits.filter(|(_, commit)| match commit {
        Commit::Write(_) => true,
        Commit::Build(other) => {
            other.imported_rows.is_some() && other.build.build_id != build.build_id
        }
    });
    let problem = match (build.state, build.committed_version) {
        (_, Some(committed_version)) => {
            let has_no_rows = |commit: &Commit| matches!(commit, Commit::Write(write) if write.written.row_count == Some(0));
            let undone =
                writes.find(|(version, it)| **version < committed_version && !has_no_rows(it));
            undone.map(|(version, _)| format!("{build:?} undid version {version}"))
        }
        (BuildState::Conflict, _) => {
            report.increment_statistic("replacements refused for a write");
            let is_explained =
                writes.any(|(_, commit)| commit.get_start() <= observed.exchange.end);
            (!is_explained).then(|| format!("{build:?} was refused, although no row was written"))
        }
        _ => None,
    };
    if let Some(problem) = problem {
        report.add_violation(Promise::ConflictRule, observed.exchange, problem);
    }
}
