//! Checks a [`History`] against each [`Promise`].

mod availability;
mod builds;
mod cleanup;
mod damage;
mod drops;
mod erasure;
mod freshness;
mod fusion;
mod model;
mod operations;
mod publication;
mod results;
mod text_scores;
mod undone_writes;
mod vector_distances;

pub(crate) use self::results::MIN_RECALL_QUERY_COUNT;

use std::collections::BTreeMap;
use std::fmt;

pub(crate) use self::cleanup::ExpectedObjects;
pub(crate) use self::freshness::MAX_BOUNDED_STALENESS_MS;
use self::model::Model;
use crate::history::{Exchange, Fault, History};

/// The number of violations of one promise that a report prints.
const MAX_PRINTED_VIOLATIONS: usize = 6;

/// What a client can rely on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A version has exactly the indexes of the builds committed up to it, each whole.
    AtomicBuild,
    /// A build ends in one final state, which never changes, and only for a documented reason.
    SingleBuildOutcome,
    /// A build commits only if no restore, and no build or drop of its indexes, followed its base.
    ConflictRule,
    /// A staged build commits only after a request to publish it, and answers queries exactly until it
    /// is published or ends.
    Publication,
    /// A version is the result of one commit, or of row writes whose `sequence` counts from 0. Every
    /// commit was requested or is `auto_index`.
    SingleCommitPerVersion,
    /// A commit is numbered after every commit that was visible when it was requested.
    DurableCommit,
    /// A repeat returns the first result, unless a restore has undone that; the same key with another
    /// body is refused.
    Idempotency,
    /// Results and row counts have each live row of their version once, and no other row.
    ExactRows,
    /// A returned column has the value that was written.
    ColumnValues,
    /// Results are in the documented order, with the documented distances.
    Ranking,
    /// A text result has the best rows by BM25, with the statistics of the version's live rows.
    TextScores,
    /// A hybrid result is scored by reciprocal rank.
    FusedScores,
    /// Mean recall@10 is at least 0.95, with and without a filter.
    Recall,
    /// Each consistency level serves a version that it allows, and `staleness_ms` is truthful.
    Freshness,
    /// A version stays readable for `pin_ttl` after its last use, and for the retention time.
    PinnedVersion,
    /// A node that is up and reaches the store serves every query, or answers 429 to a burst.
    Availability,
    /// A node that loses the store serves bounded queries from its cache for half of `pin_ttl`.
    OutageAvailability,
    /// After the last fault, every write and build reaches its outcome.
    Progress,
    /// `verify` reports exactly the damaged files, and every file of the latest version exists.
    IntactFiles,
    /// Unused versions and orphans are gone within the documented times.
    Cleanup,
    /// After a purge, no data file has a row that was deleted before it.
    Erasure,
    /// After its drop is acknowledged, no node finds the table.
    DroppedTable,
    /// A write without the full API key is refused, with 401 or 403.
    Authorization,
    /// A valid request gets a documented reply: no `internal` or `invalid_input`, and
    /// `damaged_file` only with the name of a damaged file.
    DocumentedReply,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// Counts that show how much the history has exercised.
    counts: BTreeMap<String, u64>,
    maximums: BTreeMap<String, u64>,
}

impl Report {
    pub fn get_statistic(&self, name: &str) -> u64 {
        let value = self.counts.get(name).or(self.maximums.get(name));
        value.copied().unwrap_or(0)
    }

    /// Adds the report of another table.
    pub fn merge_report(&mut self, other: Self) {
        for (name, count) in other.counts {
            *self.counts.entry(name).or_default() += count;
        }
        for (name, maximum) in other.maximums {
            self.raise_statistic(&name, maximum);
        }
        self.violations.extend(other.violations);
        self.violations.sort_by_key(|violation| violation.promise);
    }

    /// Counts the faults of workers, by whether the worker held a task.
    pub fn count_worker_faults(&mut self, faults: &[Fault]) {
        for held_task in faults.iter().filter_map(|fault| fault.worker_held_task) {
            self.increment_statistic(if held_task {
                "faults of workers that held a task"
            } else {
                "faults of idle workers"
            });
        }
    }

    fn increment_statistic(&mut self, name: &str) {
        *self.counts.entry(name.to_owned()).or_default() += 1;
    }

    fn raise_statistic(&mut self, name: &str, value: u64) {
        let maximum = self.maximums.entry(name.to_owned()).or_default();
        *maximum = value.max(*maximum);
    }

    fn add_violation(&mut self, promise: Promise, exchange: &Exchange, problem: String) {
        let request = format!("{:?}", exchange.request);
        let (node, start, duration_ms) = (
            &exchange.node,
            exchange.start,
            exchange.end - exchange.start,
        );
        let message = format!("{problem} [{node} at {start} for {duration_ms} ms: {request:.400}]");
        self.violations.push(Violation { promise, message });
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in self.counts.iter().chain(&self.maximums) {
            writeln!(formatter, "{value:>8} {name}")?;
        }
        for group in self
            .violations
            .chunk_by(|left, right| left.promise == right.promise)
        {
            writeln!(formatter, "{:?}: {}", group[0].promise, group.len())?;
            for violation in group.iter().take(MAX_PRINTED_VIOLATIONS) {
                writeln!(formatter, "  {}", violation.message)?;
            }
        }
        write!(formatter, "{} violations", self.violations.len())
    }
}

pub fn check_history(history: &History) -> Report {
    let mut report = Report::default();
    let history = &*drops::exclude_results_of_predecessor(history, &mut report);
    let writes = operations::resolve_writes(history, &mut report);
    let builds = builds::resolve_builds(history, &mut report);
    let model = Model::replay(history, &writes, &builds, &mut report);
    undone_writes::check_undone_writes(history, &model, &mut report);
    builds::check_conflicts(&builds, &model, &mut report);
    publication::check_publications(history, &builds, &mut report);
    results::check_results(history, &builds, &model, &mut report);
    freshness::check_freshness(history, &model, &mut report);
    freshness::check_pins(history, &model, &mut report);
    availability::check_availability(history, &mut report);
    availability::check_outage_availability(history, &model, &mut report);
    damage::check_verifications(history, &mut report);
    drops::check_drop(history, &mut report);
    erasure::check_erasure(history, &builds, &model, &mut report);
    cleanup::check_cleanup(history, &builds, &model, &mut report);
    report.violations.sort_by_key(|violation| violation.promise);
    report
}
