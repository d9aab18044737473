//! A serial model of the table, compared with the store after each write and delete.
//!
//! The head gives only the order of commits. The content of each version is computed from what
//! the clients asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stagedex_build::AttemptId;
use stagedex_core::{ErrorKind, codec};
use stagedex_simulated_cluster::{FakeTier, Row, StartedAttempt, check_indexes, read_rows};
use stagedex_simulation::{SimulationHandle, StoreEvent};
use stagedex_storage::decode_record;
use stagedex_table::{
    Committed, Fingerprint, Head, Manifest, ManifestLoader, Operation, Outcome, Rejection,
    Settings, TableLayout, TableObject, TableReader, Transaction, TransactionId, VersionId,
};

use crate::system::build_logs::BuildLogs;
use crate::system::row_moves::check_row_move;
use crate::system::rows::Intent;
use crate::system::world::TABLE;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content {
    /// In ascending order.
    pub rows: Vec<Row>,
    /// The build of each index.
    pub indexes: BTreeMap<String, TransactionId>,
}

pub struct Version {
    pub id: VersionId,
    pub content: Content,
    operation: Operation,
    /// The rows in its data files, deleted ones included.
    stored_rows: Vec<Row>,
    /// When the swap that published it was applied.
    committed_at: Duration,
    /// Every object that a read of the whole version needs.
    paths: BTreeSet<String>,
    /// The latest time until which a query was promised that the version stays.
    protected_until: Duration,
    pub expired_at: Option<Duration>,
}

pub struct Model {
    simulation: SimulationHandle,
    settings: Settings,
    tier: FakeTier,
    layout: TableLayout,
    pub head: Head,
    /// Indexed by serial.
    pub versions: Vec<Version>,
    /// That of the last of `versions`, unless it is invisible.
    latest_manifest: Option<Arc<Manifest>>,
    /// The last time at which the table did not exist, or `None` if it does not exist now.
    pub created_at: Option<Duration>,
    intents: BTreeMap<Fingerprint, Intent>,
    /// The result of the one commit of each idempotency key.
    results: BTreeMap<Fingerprint, Committed>,
    pub outcomes: BTreeMap<TransactionId, Outcome>,
    open_times: BTreeMap<TransactionId, Duration>,
    has_staged_build: bool,
    pub logs: BuildLogs,
    pub damaged_paths: BTreeSet<String>,
    /// The `damaged_paths` that were intact when their build sealed them.
    pub paths_damaged_after_seal: BTreeSet<String>,
}

impl Model {
    pub fn new(simulation: SimulationHandle, settings: Settings, tier: FakeTier) -> Self {
        Self {
            logs: BuildLogs::new(simulation.clone()),
            simulation,
            settings,
            tier,
            layout: TableLayout::new(TABLE),
            head: Head::new(TABLE),
            versions: Vec::new(),
            latest_manifest: None,
            created_at: None,
            intents: BTreeMap::new(),
            results: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            open_times: BTreeMap::new(),
            has_staged_build: false,
            damaged_paths: BTreeSet::new(),
            paths_damaged_after_seal: BTreeSet::new(),
        }
    }

    /// Returns the idempotency key under which a client must send `intent`.
    pub fn register_intent(&mut self, intent: Intent) -> String {
        let key = self.intents.len().to_string();
        self.intents
            .insert(Fingerprint::compute(key.as_bytes()), intent);
        key
    }

    pub fn get_result(&self, key: &str) -> Option<Committed> {
        self.results
            .get(&Fingerprint::compute(key.as_bytes()))
            .copied()
    }

    /// Records that a query which began at `start_time` resolved `version`.
    pub fn protect_version(&mut self, version: VersionId, start_time: Duration) {
        let deadline = start_time + self.settings.pin_ttl;
        let version = &mut self.versions[version.serial() as usize];
        let is_protected = version.expired_at.is_none_or(|time| time >= deadline);
        assert!(
            is_protected,
            "promise 4: a query resolved the expired {:?}",
            version.id
        );
        version.protected_until = version.protected_until.max(deadline);
    }

    pub fn observe_attempt(&mut self, attempt: &StartedAttempt) {
        if !self.head.is_closed(attempt.build_id) {
            self.logs.observe_attempt(attempt);
        }
    }

    pub fn observe_event(&mut self, event: &StoreEvent) {
        let path = &event.path;
        match (self.layout.parse_path(path), &event.body) {
            (Some(object), None) => self.observe_delete(path, object),
            (Some(TableObject::Log(id)), Some(_)) if self.head.is_closed(id) => {
                self.simulation
                    .add_mark("log record written after its build closed");
            }
            (Some(TableObject::Log(id)), Some(body)) => {
                self.logs
                    .observe_record(id, decode_record(path, body).unwrap());
            }
            (Some(object), Some(body)) if !path.ends_with("/keep-alive") => {
                let is_unchanged = event.previous_body.as_ref().is_none_or(|old| old == body);
                assert!(
                    is_unchanged || self.damaged_paths.contains(path),
                    "{path} was overwritten"
                );
                if matches!(object, TableObject::File(id, _) if self.head.is_closed(id)) {
                    self.simulation
                        .add_mark("file written after its transaction closed");
                }
            }
            (None, body) if path.starts_with("heads/") => {
                let body = body.as_ref().expect("a head is never deleted");
                self.observe_head(decode_record(path, body).unwrap());
            }
            _ => {}
        }
    }

    fn iterate_retained(&self) -> impl Iterator<Item = &Version> {
        self.versions
            .iter()
            .filter(|version| version.expired_at.is_none())
    }

    fn observe_delete(&self, path: &str, object: TableObject<'_>) {
        if let Some(version) = self.iterate_retained().find(|v| v.paths.contains(path)) {
            panic!("promise 4: {path} of {:?} was deleted", version.id);
        }
        match object {
            TableObject::Log(id) => assert!(self.head.is_closed(id), "{path} was deleted"),
            TableObject::File(id, _) if !self.head.is_closed(id) => {
                assert!(
                    self.head.transactions[&id].operation.is_scheduled(),
                    "{path} was deleted"
                );
                self.simulation.add_mark("attempt of a running build swept");
            }
            _ => self.simulation.add_mark("object swept"),
        }
    }

    fn observe_head(&mut self, head: Head) {
        if head.is_unwritten() {
            return assert!(self.head.is_unwritten(), "a placeholder replaced the head");
        }
        let previous = std::mem::replace(&mut self.head, head.clone());
        assert_eq!(head.sequence, previous.sequence + 1);
        for &id in head.transactions.keys() {
            self.open_times.entry(id).or_insert(self.simulation.now());
        }
        self.has_staged_build |= head.transactions.values().any(Transaction::is_staged);
        assert!(
            head.epoch >= previous.epoch,
            "the epoch fell to {}",
            head.epoch
        );
        let is_reopened = head
            .transactions
            .keys()
            .any(|id| self.outcomes.contains_key(id));
        assert!(!is_reopened, "promise 2: a transaction was reopened");
        for (is_reached, name) in [
            (
                head.epoch > previous.epoch && previous.epoch > 0,
                "table taken over",
            ),
            (
                head.pins
                    .values()
                    .any(|&sequence| sequence == head.sequence),
                "version pinned",
            ),
            (head.archive != previous.archive, "archive rewritten"),
            (
                head.next_serial > previous.next_serial + 1,
                "commits grouped in one swap",
            ),
            (
                head.held_serials.len() > previous.held_serials.len(),
                "version held against expiry",
            ),
        ] {
            if is_reached {
                self.simulation.add_mark(name);
            }
        }
        for outcome in &head.recent_outcomes {
            match self.outcomes.get(&outcome.transaction.id) {
                Some(first) => assert_eq!(first, outcome, "promise 2: an outcome changed"),
                None => self.observe_outcome(outcome),
            }
        }
        let transaction_count = self.outcomes.len() + head.transactions.len();
        assert_eq!(head.next_transaction_number, transaction_count as u64);
        assert_eq!(head.next_serial, self.versions.len() as u64);
        let latest = self
            .created_at
            .and(self.versions.last())
            .map(|version| version.id);
        assert_eq!(head.latest.map(|record| record.id), latest, "promise 2");
        self.check_expiry();
    }

    fn check_expiry(&mut self) {
        let now = self.simulation.now();
        let latest = self.head.latest.map(|record| record.id);
        let bases = self.head.transactions.values().flat_map(|open| open.base);
        let held: Vec<VersionId> = bases.map(|base| base.id).chain(latest).collect();
        for serial in 0..self.versions.len() {
            let (version, successors) = self.versions[serial..].split_first_mut().unwrap();
            let id = version.id;
            if self.head.is_retained(id.serial()) {
                assert_eq!(version.expired_at, None, "{id:?} is retained again");
            } else if version.expired_at.is_none() {
                version.expired_at = Some(now);
                assert!(
                    now >= version.protected_until,
                    "promise 4: {id:?} expired under a query"
                );
                assert!(
                    !held.contains(&id),
                    "promise 4: {id:?} expired while in use"
                );
                self.simulation.add_mark("version expired");
                if latest.is_some_and(|latest| latest.incarnation == id.incarnation) {
                    let age = now - successors[0].committed_at;
                    let min_age = self
                        .settings
                        .version_retention
                        .max(self.settings.pin_ttl * 3 / 2);
                    assert!(age >= min_age, "{id:?} expired {age:?} after the swap");
                }
            }
        }
    }

    fn observe_outcome(&mut self, outcome: &Outcome) {
        let transaction = &outcome.transaction;
        self.simulation.log(format_args!("{outcome:?}"));
        self.outcomes.insert(transaction.id, outcome.clone());
        let committed = match &outcome.result {
            Ok(committed) => *committed,
            Err(rejection) => return self.observe_rejection(transaction, rejection),
        };
        let Some(key) = transaction.key_hash else {
            assert_eq!(transaction.operation, Operation::AutoIndex);
            self.simulation.add_mark("auto_index committed");
            let content = self.versions.last().unwrap().content.clone();
            return self.add_version(committed.version, Operation::AutoIndex, content);
        };
        if let Some(first) = self.results.insert(key, committed) {
            assert_eq!(first, committed, "an idempotency key took effect twice");
            return self
                .simulation
                .add_mark("repeated commit got the first result");
        }
        let intent = self.intents[&key].clone();
        assert_eq!(intent.get_operation(), transaction.operation);
        assert_eq!(
            self.created_at.is_none(),
            transaction.operation == Operation::Create
        );
        if let Some(content) = self.apply_intent(transaction, &intent) {
            self.add_version(committed.version, transaction.operation, content);
        }
        if let (Intent::Build { purge: true, .. }, Some(base)) = (intent, transaction.base) {
            self.check_purge(base.id);
        }
    }

    /// Returns the content of the next version, or `None` for a drop.
    fn apply_intent(&mut self, transaction: &Transaction, intent: &Intent) -> Option<Content> {
        let Some(base) = transaction.base else {
            self.simulation.add_mark("table created");
            self.created_at = Some(self.simulation.now());
            return Some(Content::default());
        };
        let latest = self.versions.last().unwrap();
        assert_eq!(base.id.incarnation, latest.id.incarnation);
        let mut content = latest.content.clone();
        let get_content = |number| {
            let id = VersionId {
                number,
                ..latest.id
            };
            &self.versions[id.serial() as usize].content
        };
        match intent {
            Intent::Drop => {
                self.simulation.add_mark("table dropped");
                self.created_at = None;
                return None;
            }
            &Intent::Restore(number) => {
                self.simulation.add_mark("table restored");
                content = get_content(number).clone();
            }
            &Intent::RestoreIndexes(number) => {
                self.simulation.add_mark("indexes restored");
                content.indexes.clone_from(&get_content(number).indexes);
            }
            &Intent::DropIndex(name) => {
                self.simulation.add_mark("index dropped");
                content
                    .indexes
                    .remove(name)
                    .expect("a missing index was dropped");
            }
            Intent::Build { names, .. } => {
                self.simulation.add_mark("build committed");
                assert!(!transaction.is_staged(), "an unpublished build committed");
                let history = &self.versions[base.id.serial() as usize..];
                let is_restored = history[1..]
                    .iter()
                    .any(|v| v.operation == Operation::Restore);
                assert!(!is_restored, "promise 2: a build committed over a restore");
                for &name in names {
                    let replaced = content.indexes.insert(name.into(), transaction.id);
                    let mut builds = history.iter().map(|v| v.content.indexes.get(name).copied());
                    assert!(
                        builds.all(|build| build == replaced),
                        "promise 2: a conflicting build committed"
                    );
                }
                if history[0].content.rows != content.rows {
                    self.simulation.add_mark("build rebased on changed rows");
                }
            }
            _ => {
                self.simulation.add_mark(match intent {
                    Intent::Update(..) => "rows updated",
                    Intent::AddColumn => "column added",
                    _ => "row change committed",
                });
                let new_rows = intent.list_new_rows(&content.rows);
                content.rows.retain(|&row| !intent.is_deleting(row));
                content.rows.extend(new_rows);
                content.rows.sort_unstable();
            }
        }
        Some(content)
    }

    /// Faults may delay a transaction, but only a lost log or persistent damage may fail it.
    fn observe_rejection(&self, transaction: &Transaction, rejection: &Rejection) {
        let (id, operation) = (transaction.id, transaction.operation);
        let name = match (rejection, operation) {
            (Rejection::Conflict(cause), Operation::Build)
                if cause.contains("compact") && self.has_staged_build =>
            {
                "build refused by a compaction beside a staged build"
            }
            (Rejection::Aborted(cause), _) if cause.contains("staged_timeout_ms") => {
                assert!(
                    transaction.is_staged(),
                    "{id} expired after it was published"
                );
                "staged build expired"
            }
            (Rejection::Conflict(cause), Operation::Build) if cause.contains("compact") => {
                // A successor that finds no log plans anew, after later builds have started.
                assert!(
                    self.logs.has_any_damage(),
                    "build {id} was refused: {cause}"
                );
                "build refused by a compaction after the loss of a log"
            }
            (Rejection::Conflict(cause), Operation::AutoIndex) if cause.contains("is open") => {
                "compaction refused while a build is open"
            }
            (Rejection::Conflict(cause), Operation::Build) if cause.contains("dropped") => {
                "build refused after a drop of its index"
            }
            (Rejection::Conflict(_), Operation::Build) => "build refused as a conflict",
            (Rejection::Conflict(_), Operation::AutoIndex) => "auto_index refused as a conflict",
            (Rejection::Conflict(_), Operation::Create) => "create refused as a conflict",
            (Rejection::Aborted(cause), _) if cause.contains("unresponsive") => {
                "unresponsive writer aborted"
            }
            (Rejection::Aborted(cause), _) if cause.contains("dropped") => "aborted by a drop",
            (Rejection::Aborted(cause), Operation::AutoIndex) if cause.contains("no task") => {
                let progress_time = self.logs.get_progress_time(id);
                let idle_time =
                    self.simulation.now() - progress_time.unwrap_or(self.open_times[&id]);
                let timeout = self
                    .settings
                    .orphan_timeout
                    .max(self.settings.lease_timeout);
                assert!(idle_time >= timeout, "{id} was idle for {idle_time:?}");
                "idle auto_index aborted"
            }
            (Rejection::Aborted(_), Operation::Build) => "build aborted",
            (Rejection::Failed(error), _) => match &error.kind {
                ErrorKind::NotFound if operation == Operation::DropIndex => {
                    "drop of a missing index refused"
                }
                ErrorKind::Expired if operation == Operation::Restore => "restore refused",
                _ if error.message.contains("has no columns yet") => {
                    "column refused without a schema"
                }
                ErrorKind::Cancelled if operation == Operation::AutoIndex => {
                    "auto_index found no rows"
                }
                ErrorKind::DamagedFile { path }
                    if self.logs.is_damaged(id) && path.contains("/logs/") =>
                {
                    "build failed on a damaged log"
                }
                _ if error.message.contains("did not help") => "build failed on repeated damage",
                _ => panic!("{operation:?} {id} failed: {error}"),
            },
            _ => panic!("{operation:?} {id} was refused: {rejection:?}"),
        };
        self.simulation.add_mark(name);
    }

    /// Reads the whole new version from the store, and compares it with `content`.
    fn add_version(&mut self, id: VersionId, operation: Operation, mut content: Content) {
        assert_eq!(
            id.serial(),
            self.versions.len() as u64,
            "promise 2: {id:?} is not new"
        );
        let mut records = self.head.recent_versions.clone();
        if records.first().is_none_or(|oldest| oldest.id > id) {
            let list = async |store: &_| {
                TableReader::new(Clone::clone(store))
                    .list_versions(TABLE)
                    .await
            };
            records = self.simulation.inspect_store(list).0.unwrap_or_default();
        }
        // A version that was archived and dropped by the swap that made it is invisible.
        let record = records.iter().find(|record| record.id == id);
        let mut stored_rows = Vec::new();
        let (manifest, paths) = self.simulation.inspect_store(async |store| {
            let record = record?;
            let loader = ManifestLoader::new(store.clone());
            let manifest = loader
                .load_manifest(TABLE, record)
                .await
                .expect("promise 1");
            let indexes = manifest.indexes.iter();
            let actual = Content {
                rows: read_rows(store, &manifest).await.expect("promise 3"),
                indexes: indexes
                    .map(|index| (index.spec.name.clone(), index.build_id))
                    .collect(),
            };
            // A staged build that compacts also rebuilds the indexes that were added meanwhile.
            let transaction = record.build_id.map(|id| &self.outcomes[&id].transaction);
            if let Some(staged) =
                transaction.filter(|it| operation == Operation::Build && it.is_published())
            {
                for (name, build_id) in &mut content.indexes {
                    if actual.indexes.get(name) == Some(&staged.id) {
                        *build_id = staged.id;
                    }
                }
            }
            assert_eq!(
                actual, content,
                "promises 1 and 3: {id:?} has the wrong content"
            );
            check_indexes(store, &manifest)
                .await
                .expect("promises 1 and 3");
            self.check_publication(&manifest, operation);
            for fragment in &manifest.fragments {
                let content = store.read_file(&fragment.file).await.unwrap();
                stored_rows.extend(codec::decode::<Vec<Row>>(&content).unwrap());
            }
            Some(manifest)
        });
        if let Some(manifest) = &manifest {
            self.check_compaction(manifest, operation);
        }
        self.latest_manifest = manifest;
        self.versions.push(Version {
            id,
            content,
            operation,
            stored_rows,
            committed_at: self.simulation.now(),
            paths,
            protected_until: Duration::ZERO,
            expired_at: None,
        });
    }

    /// The latest version must store no row that was deleted before a purge began at `base`.
    fn check_purge(&self, base: VersionId) {
        let history = &self.versions[base.serial() as usize..];
        for row in &history.last().unwrap().stored_rows {
            assert!(
                history
                    .iter()
                    .any(|version| version.content.rows.contains(row)),
                "a purge kept {row:?}"
            );
        }
        self.simulation.add_mark("purge committed");
    }

    fn check_compaction(&self, manifest: &Manifest, operation: Operation) {
        if !operation.is_scheduled() || manifest.row_version != manifest.version.number {
            return;
        }
        // The same swap may have dropped the table.
        let has_table = self.head.get_incarnation() == Some(manifest.version.incarnation);
        if let Some(previous) = self.latest_manifest.as_ref().filter(|_| has_table) {
            (self.simulation)
                .inspect_store(async |store| check_row_move(store, previous, manifest).await);
        }
        let mut segments = manifest.indexes.iter().flat_map(|index| &index.segments);
        let mut deletions = manifest.fragments.iter().flat_map(|f| &f.deletions);
        for (is_reached, name) in [
            (operation == Operation::Build, "build compacted"),
            (operation == Operation::AutoIndex, "auto_index compacted"),
            (
                segments.any(|entry| {
                    let map = entry.segment.fragment_id_map;
                    map.first_new_ordinal > 0 && map.shift > 0
                }),
                "compaction rebased on an append",
            ),
            (
                deletions.any(|deletions| {
                    deletions
                        .file
                        .iter()
                        .any(|file| file.path.contains("/deletions-"))
                }),
                "compaction carried deletions over",
            ),
        ] {
            if is_reached {
                self.simulation.add_mark(name);
            }
        }
    }

    /// The query tier must have loaded every file that a task wrote for an index.
    fn check_publication(&self, manifest: &Manifest, operation: Operation) {
        let tier = self.tier.lock();
        for file in manifest
            .indexes
            .iter()
            .flat_map(|index| index.iterate_files())
        {
            if AttemptId::parse_file_name(file.path.rsplit('/').next().unwrap()).is_some() {
                let loaded_at = tier.file_times.get(&file.path).map(|times| times.1);
                assert!(
                    loaded_at.is_some_and(|time| time <= self.simulation.now()),
                    "promise 5: {} is not loaded",
                    file.path
                );
            }
        }
        if operation == Operation::Build && manifest.count_shards() > 1 {
            self.simulation.add_mark("sharded build committed");
        }
    }

    /// Checks the state one hour after the last fault.
    pub fn check_final_state(&self) {
        let (head, store) = (&self.head, self.simulation.object_store());
        assert!(
            head.transactions.is_empty(),
            "still open: {:?}",
            head.transactions
        );
        assert!(
            self.tier.lock().announcements.is_empty(),
            "an announcement was never withdrawn"
        );
        if self.settings.version_retention.is_zero() {
            let retained: Vec<_> = self.iterate_retained().map(|version| version.id).collect();
            assert_eq!(
                retained,
                Vec::from_iter(head.latest.map(|record| record.id))
            );
        }
        let mut orphans = store.list_paths("tables/");
        orphans.retain(|path| self.iterate_retained().all(|v| !v.paths.contains(path)));
        // The archive's record, and its chunks of versions, builds (two) and other outcomes.
        let archive_object_count = head.archive.map_or(0, |_| 5);
        let is_archive = orphans.iter().all(|path| path.contains("/metadata/"));
        assert!(
            is_archive && orphans.len() <= archive_object_count,
            "promise 4: {orphans:?}"
        );
        let Some(latest) = &head.latest else { return };
        let load = async |store: &_| {
            ManifestLoader::new(Clone::clone(store))
                .load_manifest(TABLE, latest)
                .await
        };
        let manifest = self.simulation.inspect_store(load).0.unwrap();
        for index in manifest.indexes.iter().filter(|_| manifest.auto_index) {
            assert_eq!(
                manifest.list_uncovered_fragments(index),
                [],
                "auto_index did not finish"
            );
        }
    }
}
