//! The rows and indexes of each version, computed from the acknowledged commits alone.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::builds::{Builds, ObservedBuild};
use super::operations::AcknowledgedWrite;
use super::{Promise, Report};
use crate::history::{Exchange, History, Indexes, Reply, Time, VersionEntry, Write};
use crate::rows::Row;

#[derive(Clone, Copy)]
pub(super) enum Commit<'a> {
    Write(&'a AcknowledgedWrite<'a>),
    Build(&'a ObservedBuild<'a>),
}

impl<'a> Commit<'a> {
    /// Returns a time before the commit took effect.
    pub fn get_start(self) -> Time {
        match self {
            Self::Write(write) => write.start,
            Self::Build(build) => build.start,
        }
    }

    fn get_exchange(self) -> &'a Exchange {
        match self {
            Self::Write(write) => write.exchange,
            Self::Build(build) => build.exchange,
        }
    }

    /// Returns `None` unless the commit may share its version.
    fn get_sequence(self) -> Option<usize> {
        match self {
            Self::Write(write) if write.write.can_share_version() => Some(write.written.sequence),
            _ => None,
        }
    }

    fn get_operation(self) -> &'static str {
        match self {
            Self::Build(build) if build.since_version.is_some() => "replace",
            Self::Build(build) => build.imported_rows.map_or("build", |_| "append"),
            Self::Write(write) => match write.write {
                Write::Append(_) | Write::Commit { .. } => "append",
                Write::Upsert(_) | Write::UpsertIfGreater(_) => "upsert",
                Write::Update(_) => "update",
                Write::AddColumn => "add_column",
                Write::Delete(_) => "delete",
                Write::Restore(_) | Write::RestoreIndexes(_) => "restore",
                Write::DropIndex(_) => "drop_index",
            },
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Snapshot {
    /// Sorted.
    pub rows: Rc<Vec<Row>>,
    pub indexes: Indexes,
}

impl Snapshot {
    /// Returns the number of deleted rows.
    fn delete_rows(&mut self, is_deleted: impl Fn(Row) -> bool) -> usize {
        let rows = Rc::make_mut(&mut self.rows);
        rows.extract_if(.., |row| is_deleted(*row)).count()
    }

    /// Returns the number of `new_rows`.
    fn append_rows(&mut self, new_rows: &[Row]) -> usize {
        let mut rows = [&self.rows, new_rows].concat();
        rows.sort();
        self.rows = Rc::new(rows);
        new_rows.len()
    }

    /// Returns the number of `new_rows`, whose keys are distinct.
    fn replace_rows(&mut self, new_rows: &[Row]) -> usize {
        let keys: BTreeSet<_> = new_rows.iter().map(|row| row.id).collect();
        self.delete_rows(|row| keys.contains(&row.id));
        self.append_rows(new_rows)
    }

    /// Whether no stored row with the key of `row` has a `row_id` that is as great.
    fn is_greatest(&self, row: Row) -> bool {
        let next = self.rows.get(self.rows.partition_point(|it| *it < row));
        next.is_none_or(|next| next.id != row.id)
    }

    pub fn apply_build(&mut self, observed: &ObservedBuild) {
        if observed.since_version.is_some() {
            self.rows = Rc::default();
            for build_id in self.indexes.values_mut() {
                build_id.clone_from(&observed.build.build_id);
            }
        }
        if let Some(rows) = observed.imported_rows {
            self.append_rows(rows);
        }
        let build = observed.build;
        let names = observed.names.iter();
        self.indexes
            .extend(names.map(|&name| (name, build.build_id.clone())));
    }
}

/// The commits of each version, in the order in which they take effect.
type CommitGroups<'a> = BTreeMap<u64, Vec<Commit<'a>>>;

pub(super) struct Model<'a> {
    /// The first commit of each version. A version without an entry changes no row and no `build_id`.
    pub commits: BTreeMap<u64, Commit<'a>>,
    /// Indexed by version.
    snapshots: Vec<Snapshot>,
    /// For each version, the first time at which a reply proved it to be committed.
    visible_times: Vec<Time>,
}

impl<'a> Model<'a> {
    pub fn replay(
        history: &History,
        writes: &'a [AcknowledgedWrite<'a>],
        builds: &'a Builds<'a>,
        report: &mut Report,
    ) -> Self {
        let mut model = Self {
            commits: BTreeMap::new(),
            snapshots: Vec::new(),
            visible_times: Vec::new(),
        };
        for exchange in &history.exchanges {
            let version_count = exchange.reply.get_version().unwrap_or(0) as usize + 1;
            if version_count > model.visible_times.len() {
                model.visible_times.resize(version_count, exchange.end);
            }
        }
        let mut groups = CommitGroups::new();
        for write in writes {
            groups
                .entry(write.written.version)
                .or_default()
                .push(Commit::Write(write));
        }
        for build in builds.values() {
            if let Some(version) = build.build.committed_version {
                groups
                    .entry(version)
                    .or_default()
                    .push(Commit::Build(build));
            }
        }
        for (&version, commits) in &mut groups {
            commits.sort_by_key(|commit| commit.get_sequence());
            model.add_commits(version, commits, report);
        }
        for version in 0..model.visible_times.len() as u64 {
            let mut snapshot = model.snapshots.last().cloned().unwrap_or_default();
            for commit in groups.get(&version).into_iter().flatten() {
                match commit {
                    Commit::Write(write) => model.apply_write(&mut snapshot, write, report),
                    Commit::Build(build) => snapshot.apply_build(build),
                }
            }
            model.snapshots.push(snapshot);
        }
        Self::check_version_lists(history, &groups, report);
        report.raise_statistic("max version", model.get_last_version());
        model
    }

    /// `version` must come from a reply of the history.
    pub fn get_snapshot(&self, version: u64) -> &Snapshot {
        &self.snapshots[version as usize]
    }

    pub fn get_last_version(&self) -> u64 {
        self.visible_times.len().saturating_sub(1) as u64
    }

    pub fn get_visible_time(&self, version: u64) -> Option<Time> {
        self.visible_times.get(version as usize).copied()
    }

    /// Returns the highest version that a reply showed before `time`.
    pub fn find_visible_version(&self, time: Time) -> u64 {
        let version_count = self.visible_times.partition_point(|&other| other < time);
        version_count.saturating_sub(1) as u64
    }

    fn add_commits(&mut self, version: u64, commits: &[Commit<'a>], report: &mut Report) {
        self.commits.insert(version, commits[0]);
        if commits.len() > 1 {
            report.increment_statistic("versions of several writes");
        }
        for (index, commit) in commits.iter().enumerate() {
            report.increment_statistic(&format!("commits of {}", commit.get_operation()));
            let visible_version = self.find_visible_version(commit.get_start());
            if version <= visible_version {
                let problem = format!("got version {version} after {visible_version} was visible");
                report.add_violation(Promise::DurableCommit, commit.get_exchange(), problem);
            }
            if commit
                .get_sequence()
                .map_or(commits.len() > 1, |sequence| sequence != index)
            {
                let all = Vec::from_iter(
                    commits
                        .iter()
                        .map(|it| (it.get_operation(), it.get_sequence())),
                );
                let problem = format!("version {version} has the operations and sequences {all:?}");
                report.add_violation(
                    Promise::SingleCommitPerVersion,
                    commit.get_exchange(),
                    problem,
                );
            }
        }
    }

    fn apply_write(&self, snapshot: &mut Snapshot, write: &AcknowledgedWrite, report: &mut Report) {
        let row_count = match write.write {
            Write::Append(rows) => snapshot.append_rows(rows),
            Write::Commit { parts, .. } => snapshot.append_rows(&parts.concat()),
            Write::Upsert(rows) => snapshot.replace_rows(rows),
            Write::UpsertIfGreater(rows) => {
                let (greater, skipped): (Vec<Row>, Vec<Row>) =
                    rows.iter().partition(|&&row| snapshot.is_greatest(row));
                if !skipped.is_empty() {
                    report.increment_statistic("upserts of which if_greater skipped a row");
                }
                snapshot.replace_rows(&greater)
            }
            Write::Update(keys) => {
                let rows = snapshot.rows.iter();
                rows.filter(|row| keys.contains(&row.id)).count()
            }
            Write::AddColumn => return,
            Write::DropIndex(name) => {
                snapshot.indexes.remove(name);
                return;
            }
            Write::RestoreIndexes(version) => {
                if let Some(source) = self.snapshots.get(*version as usize) {
                    snapshot.indexes.clone_from(&source.indexes);
                }
                return;
            }
            Write::Delete(filter) => snapshot.delete_rows(|row| filter.matches_row(row)),
            Write::Restore(version) => {
                // `add_commit` reports a restore that is numbered before its source.
                if let Some(source) = self.snapshots.get(*version as usize) {
                    *snapshot = source.clone();
                }
                return;
            }
        };
        if write.written.row_count != Some(row_count) {
            let problem = format!("got {:?}, expected {row_count} rows", write.written);
            report.add_violation(Promise::ExactRows, write.exchange, problem);
        }
    }

    fn check_version_lists(history: &History, groups: &CommitGroups, report: &mut Report) {
        let is_expected = |entry: &VersionEntry| match groups
            .get(&entry.version)
            .map_or(&[][..], Vec::as_slice)
        {
            [Commit::Build(build)]
                if build.imported_rows.is_none()
                    && entry.build_id.as_ref() != Some(&build.build.build_id) =>
            {
                false
            }
            [first, others @ ..]
                if others
                    .iter()
                    .all(|it| it.get_operation() == first.get_operation()) =>
            {
                entry.operation == first.get_operation()
            }
            [_, ..] => entry.operation == "write",
            [] => {
                entry.operation
                    == if entry.version == 1 {
                        "create"
                    } else {
                        "auto_index"
                    }
            }
        };
        let mut seen = BTreeSet::new();
        for exchange in &history.exchanges {
            let Reply::Versions(entries) = &exchange.reply else {
                continue;
            };
            for entry in entries {
                if !seen.insert((entry.version, &entry.operation, &entry.build_id)) {
                    continue;
                }
                if entry.operation == "auto_index" {
                    report.increment_statistic("commits of auto_index");
                }
                if !is_expected(entry) {
                    let problem = format!("{entry:?} matches no acknowledged commit");
                    report.add_violation(Promise::SingleCommitPerVersion, exchange, problem);
                }
            }
        }
    }
}
