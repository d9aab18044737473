//! Keeps the assignment current. One node, under a lease in the store, writes it; the others get it
//! from their peers. The assignment is a hint, so two writers would cost only needless loading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::time::Duration;

use futures::{StreamExt, stream};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::{ObjectVersion, WriteOutcome};

use crate::assignment::{AssignedShard, AssignedTable, Assignment, Resharding, ShardSize};
use crate::backend::Backend;
use crate::catalog::{TableViews, View, has_rebuilt_index};
use crate::node::{MIN_HEALTHY_DURATION, Node};
use crate::ownership::TierView;
use crate::peers::POLL_DURATION;
use crate::placement::{Member, place_shards};
use crate::protocol::{NodeKey, Request, ShardState};
use crate::resource_group::measure_shard;

/// Sizes are measured this often. Other changes have an effect at once.
const SIZE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_INDEX_CHECKS: usize = 256;
const INDEX_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// Fetches each newer assignment from a peer that has it.
pub(crate) async fn run_assignment_fetches<B: Backend>(node: Arc<Node<B>>) {
    loop {
        let (changed, epoch) = (node.peers.changed.notified(), node.get_assignment().epoch);
        let source = node.peers.list_live_peers().into_iter().find(|peer| {
            let status = peer.get_status();
            !peer.is_suspected() && status.is_some_and(|status| status.assignment_epoch > epoch)
        });
        if let Some(peer) = source {
            let request = peer.send_request(&Request::GetAssignment, false);
            let response = node.environment().timeout(2 * POLL_DURATION, request).await;
            if let Some(Ok(assignment)) = response {
                node.adopt_assignment(assignment);
            }
        }
        node.environment().timeout(POLL_DURATION, changed).await;
    }
}

/// Delays readiness while the assignment may lack a table, such as one that was first indexed while
/// no node ran. The timeout covers an unreadable table, and an assignment that no node can write.
pub(crate) async fn check_first_assignment<B: Backend>(node: Arc<Node<B>>) {
    let has_ready_peer = |view: &TierView<B>| {
        let mut statuses = view.statuses.values();
        statuses.any(|it| it.is_ready && it.assignment_epoch <= view.assignment.epoch)
    };
    tokio::select! {
        biased;
        // A ready node has made this check, and has received the later commits.
        () = wait_for_view(&node, has_ready_peer) => {}
        result = wait_for_indexed_tables(&node) => {
            if let Err(error) = result {
                tracing::warn!(%error, "cannot list the tables to check the assignment of shards");
            }
        }
        () = wait_for_reachable_store(&node) => {
            tracing::warn!("the assignment of shards may lack a table; it loads at its first query");
        }
    }
    node.is_assignment_checked.store(true, Release);
    node.catalog.changed.notify_waiters();
}

/// Returns once the store has answered for [`MIN_HEALTHY_DURATION`] in total.
async fn wait_for_reachable_store<B: Backend>(node: &Node<B>) {
    let (environment, path) = (node.environment(), get_record_path(node));
    let mut duration = Duration::ZERO;
    while duration < MIN_HEALTHY_DURATION {
        let start_time = environment.now();
        environment.sleep(2 * POLL_DURATION).await;
        if node.peers.store.get_object_info(&path).await.is_ok() {
            duration += environment.now() - start_time;
        }
    }
}

/// Lists the tables that the node follows, that have an index, or whose read fails. Following the
/// others would cost several connections each on a slow store, because polls overlap.
async fn list_tables_to_follow<B: Backend>(node: &Node<B>) -> Result<Vec<String>> {
    let (reader, environment) = (&node.catalog.reader, node.environment());
    let select_table = |name: String| async move {
        if node.catalog.find_table(&name).is_some() {
            return Some(name);
        }
        let read = reader.has_index(&name);
        let result = environment.timeout(INDEX_CHECK_TIMEOUT, read).await;
        (result != Some(Ok(false))).then_some(name)
    };
    let checks = Vec::from_iter(
        reader
            .list_head_names(INDEX_CHECK_TIMEOUT)
            .await?
            .into_iter()
            .map(select_table),
    );
    let checks = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_INDEX_CHECKS);
    let names: Vec<_> = checks.collect().await;
    Ok(names.into_iter().flatten().collect())
}

/// Returns once the assignment has each listed table that has an index.
async fn wait_for_indexed_tables<B: Backend>(node: &Node<B>) -> Result<()> {
    let names = loop {
        match list_tables_to_follow(node).await {
            Err(error) if error.is_retryable() => node.environment().sleep(POLL_DURATION).await,
            result => break result?,
        }
    };
    for name in &names {
        node.catalog.get_table(name);
    }
    let has_tables = |view: &TierView<B>| {
        names.iter().all(|name| {
            view.assignment.find_table(name).is_some()
                || view.tables.get(&**name).is_some_and(|views| {
                    views.is_resolved && views.committed.iter().all(|it| !it.is_needed(false))
                })
        })
    };
    wait_for_view(node, has_tables).await;
    Ok(())
}

async fn wait_for_view<B: Backend>(node: &Node<B>, predicate: impl Fn(&TierView<B>) -> bool) {
    loop {
        let (reconciled, view) = (node.reconciled.notified(), node.view.read().clone());
        if view.is_some_and(|view| predicate(&view)) {
            return;
        }
        reconciled.await;
    }
}

pub(crate) async fn run_assigner<B: Backend>(node: Arc<Node<B>>) {
    let mut assigner = Assigner::default();
    loop {
        let reconciled = node.reconciled.notified();
        if let Err(error) = assigner.run_step(&node).await {
            tracing::debug!(%error, "cannot update the assignment of shards");
            node.environment().sleep(POLL_DURATION).await;
        }
        node.environment().timeout(POLL_DURATION, reconciled).await;
    }
}

#[derive(Default)]
struct Assigner {
    /// The stored record, with the latest sizes; `version` is `None` if there is none.
    record: Arc<Assignment>,
    version: Option<ObjectVersion>,
    /// When this node first saw `version`, and last read the record.
    change_time: Duration,
    read_time: Option<Duration>,
    /// A node skips the wait for a lease only once, so two that cannot reach each other settle.
    has_held_lease: bool,
    /// The result of [`list_tables_to_follow`] when this node took the lease.
    listed_tables: Option<Vec<String>>,
    size_time: Duration,
}

impl Assigner {
    async fn run_step<B: Backend>(&mut self, node: &Node<B>) -> Result<()> {
        let lease_timeout = node.peers.get_settings().lease_timeout;
        let (own_key, now) = (node.own_peer.key, node.environment().now());
        let is_writer_available =
            |record: &Assignment| record.writer.is_some_and(|it| node.peers.is_available(it));
        let read_interval = if is_writer_available(&self.record) {
            lease_timeout / 2
        } else {
            POLL_DURATION
        };
        let is_read_due = |time| self.record.writer != Some(own_key) && now >= time + read_interval;
        if self.read_time.is_none_or(is_read_due) {
            self.read_record(node).await?;
        }

        let mut nodes = self.record.nodes.clone();
        nodes.retain(|&key| !node.peers.is_departing(key));
        let available_count = nodes
            .iter()
            .filter(|&&it| node.peers.is_available(it))
            .count();
        // Such a node is probably the one that is cut off, so the others get the first chance.
        let is_in_minority = nodes.contains(&own_key) && 2 * available_count < nodes.len();
        let unchanged_duration = self.read_time.unwrap_or(now) - self.change_time;
        let outnumbers_writer = || {
            let members = collect_members(node).into_values();
            self.is_record_foreign(node)
                && members.filter(|it| it.is_available).count() > self.record.nodes.len()
        };
        let may_write = match self.record.writer {
            None => true,
            Some(_) if is_in_minority => now >= self.change_time + 2 * lease_timeout,
            Some(writer) => {
                writer == own_key
                    || unchanged_duration >= lease_timeout
                    || !(self.has_held_lease || node.peers.may_be_running(writer))
                    || outnumbers_writer()
            }
        };
        if node.get_status().is_leaving {
            if self.record.writer == Some(own_key) {
                let mut released = Assignment::clone(&self.record);
                released.writer = None;
                self.write_record(node, released).await?;
            }
        } else if !may_write {
            self.listed_tables = None;
        } else if let Some(next) = self.compute_assignment(node).await? {
            if next != *self.record || now >= self.change_time + lease_timeout / 3 {
                self.write_record(node, next).await?;
            } else {
                // Only sizes may differ, which the steps until the next measurement need.
                self.record = Arc::new(next);
            }
        }
        Ok(())
    }

    async fn read_record<B: Backend>(&mut self, node: &Node<B>) -> Result<()> {
        let (store, path) = (&node.peers.store, get_record_path(node));
        let record = match store.read_record::<Arc<Assignment>>(&path).await {
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => {
                tracing::warn!(%error, "replacing the damaged assignment of shards");
                store.delete(&[path]).await.map(|()| None)
            }
            result => result,
        };
        node.record_store_result(record.is_ok());
        let (version, record) = record?.map(|it| (it.version, it.value)).unzip();
        let now = node.environment().now();
        if version != self.version {
            self.change_time = now;
        }
        self.record = record.unwrap_or_else(|| {
            let mut assignment = node.get_assignment();
            Arc::make_mut(&mut assignment).writer = None;
            assignment
        });
        (self.version, self.read_time) = (version, Some(now));
        if !self.is_record_foreign(node) {
            node.adopt_assignment(self.record.clone());
        }
        Ok(())
    }

    /// Whether the writer and this node cannot reach each other. The record then ignores the node's
    /// shards and queries, so the node keeps the assignment that it had.
    fn is_record_foreign<B: Backend>(&self, node: &Node<B>) -> bool {
        let (own_key, writer) = (node.own_peer.key, self.record.writer);
        writer.is_some_and(|it| !node.peers.may_be_running(it))
            && !self.record.nodes.contains(&own_key)
            && node.get_assignment().nodes.contains(&own_key)
    }

    async fn write_record<B: Backend>(
        &mut self,
        node: &Node<B>,
        mut next: Assignment,
    ) -> Result<()> {
        // After the loss of the record, nodes may hold a later epoch than its replacement has.
        if next != *self.record || next != *node.get_assignment() {
            next.epoch = next.epoch.max(node.get_assignment().epoch) + 1;
        }
        let (store, path) = (&node.peers.store, get_record_path(node));
        let start_time = node.environment().now();
        self.read_time = None;
        let outcome = match &self.version {
            Some(version) => store.update_record(&path, &next, version).await,
            None => store.create_record(&path, &next).await,
        };
        node.record_store_result(outcome.is_ok());
        let WriteOutcome::Applied(version) = outcome? else {
            return Err(Error::unavailable("another node may hold the lease"));
        };
        (self.record, self.version) = (Arc::new(next), Some(version));
        (self.change_time, self.read_time) = (start_time, Some(start_time));
        self.has_held_lease = true;
        node.adopt_assignment(self.record.clone());
        Ok(())
    }

    /// Returns `None` until the node has read the tables, lest nodes be ready without their shares.
    async fn compute_assignment<B: Backend>(
        &mut self,
        node: &Node<B>,
    ) -> Result<Option<Assignment>> {
        if self.listed_tables.is_none() {
            let names = match list_tables_to_follow(node).await {
                Err(error) if !error.is_retryable() || node.is_store_healthy() => {
                    tracing::warn!(%error, "cannot list the tables; each loads at its first query");
                    Vec::new()
                }
                result => result?,
            };
            for name in self.listed_tables.insert(names) {
                node.catalog.get_table(name);
            }
        }
        let (Some(view), Some(names)) = (node.view.read().clone(), &mut self.listed_tables) else {
            return Ok(None);
        };
        names.retain(|name| {
            !view
                .tables
                .get(&**name)
                .is_some_and(|it| view.has_read_table(it))
        });
        if !names.is_empty() && self.record.writer != Some(view.own_key) {
            return Ok(None);
        }
        let now = node.environment().now();
        let is_size_due = now >= self.size_time + SIZE_INTERVAL;
        if is_size_due {
            self.size_time = now;
        }
        let members = collect_members(node);
        let is_foreign = self.is_record_foreign(node);
        let previous = if is_foreign {
            &view.assignment
        } else {
            &self.record
        };
        let mut tables = list_tables(previous, &view, is_size_due);
        place_shards(&mut tables, &members);
        Ok(Some(Assignment {
            epoch: self.record.epoch,
            writer: Some(view.own_key),
            nodes: members.into_keys().collect(),
            tables,
        }))
    }
}

fn get_record_path<B: Backend>(node: &Node<B>) -> String {
    format!("{}/assignment", node.peers.directory)
}

fn collect_members<B: Backend>(node: &Node<B>) -> BTreeMap<NodeKey, Member> {
    let mut members = BTreeMap::<_, Member>::new();
    for peer in node.peers.list_live_peers() {
        // A restarted node has two instances until the old one is dead.
        if let Some(status) = peer.get_status()
            && members.get(&peer.key).is_none_or(|it| !it.is_available)
        {
            let loaded = status
                .served_shards
                .iter()
                .filter(|(_, state)| **state != ShardState::PartlyLoaded);
            let member = Member {
                capacity: status.capacity,
                is_available: peer.is_available(),
                needs_substitute: status.diagnosis.needs_substitute,
                is_only_slow: status.diagnosis.is_only_slow(),
                zone: peer.address.zone.clone(),
                loaded_shards: loaded.map(|(shard, _)| shard.clone()).collect(),
            };
            members.insert(peer.key, member);
        }
    }
    members
}

/// Returns the tables that the tier should hold, in order of priority, with their previous owners.
fn list_tables<B: Backend>(
    previous: &Assignment,
    tier: &TierView<B>,
    is_size_due: bool,
) -> Vec<AssignedTable> {
    let statuses = tier.statuses.values();
    let queried: BTreeSet<_> = statuses.flat_map(|it| &it.queried_tables).collect();
    let new_names = tier.tables.keys();
    let new_names = new_names.filter(|name| previous.find_table(name).is_none());
    let old_tables = previous.tables.iter().map(|it| (&it.name, Some(it)));
    let mut tables = Vec::new();
    for (name, old_table) in old_tables.chain(new_names.map(|name| (name, None))) {
        let is_queried = queried.contains(name);
        let views = tier.tables.get(name).filter(|views| views.is_resolved);
        let replica_count = match views.and_then(|views| views.committed.as_ref()) {
            Some(view) => view.manifest.replica_count as usize,
            None => old_table.map_or(1, |table| table.replica_count),
        };
        let old_resharding = old_table.and_then(|table| table.resharding);
        let resharding = views.map_or(old_resharding, |it| {
            find_resharding(it, old_resharding, is_queried)
        });
        let is_size_due = is_size_due || resharding != old_resharding;
        let layouts = match views {
            Some(views) => list_layouts(views, old_table, is_queried, is_size_due),
            None => old_table.map_or(Vec::new(), |table| table.layouts.clone()),
        };
        if !layouts.is_empty() {
            tables.push(AssignedTable {
                name: name.clone(),
                is_queried,
                replica_count,
                layouts,
                resharding,
            });
        }
    }
    tables.sort_by_key(|table| !table.is_queried);
    tables
}

fn find_resharding<B: Backend>(
    views: &TableViews<B>,
    previous: Option<Resharding>,
    is_queried: bool,
) -> Option<Resharding> {
    let served = views
        .committed
        .as_ref()
        .filter(|it| it.is_needed(is_queried))?;
    let announced = views.announced.values();
    let successors =
        announced.filter(|it| it.shard_count != served.shard_count && it.is_needed(is_queried));
    let resharding = Resharding {
        served_shard_count: served.shard_count,
        is_complete: successors.map(|view| view.is_final()).max()?,
        is_switching: false,
    };
    // A catch-up round makes the announcement partial again.
    let is_continued =
        |it: &Resharding| it.is_switching && it.served_shard_count == served.shard_count;
    previous.filter(is_continued).or(Some(resharding))
}

fn list_layouts<B: Backend>(
    views: &TableViews<B>,
    old_table: Option<&AssignedTable>,
    is_queried: bool,
    is_size_due: bool,
) -> Vec<Vec<AssignedShard>> {
    let mut views_by_count = BTreeMap::<u32, Vec<_>>::new();
    for (revision, view) in views.iterate_views() {
        // Its owners make room for it themselves, once the load allows that; see `crate::eviction`.
        let is_replacing = views.committed.as_ref().is_some_and(|served| {
            view.shard_count == served.shard_count
                && has_rebuilt_index(&view.manifest, &served.manifest)
        });
        if view.is_needed(is_queried) && !is_replacing {
            views_by_count
                .entry(view.shard_count)
                .or_default()
                .push((revision, &**view));
        }
    }
    let create_layout = |(shard_count, views): (u32, Vec<_>)| {
        let old_layout = old_table.and_then(|table| table.find_layout(shard_count));
        let create_empty = || vec![AssignedShard::default(); shard_count as usize];
        let mut layout = old_layout.map_or_else(create_empty, Vec::from);
        if is_size_due || old_layout.is_none() {
            for (index, shard) in (0..).zip(&mut layout) {
                shard.size = get_shard_size(&views, index);
            }
        }
        layout
    };
    views_by_count.into_iter().map(create_layout).collect()
}

/// `views` have their revisions, and the committed one is first.
fn get_shard_size<'a, B: Backend>(
    views: &[(Option<u64>, &'a View<B>)],
    shard_index: u32,
) -> ShardSize {
    let get_groups = |(revision, view): &(Option<u64>, &'a View<B>)| {
        (revision.is_some(), view.get_resources(shard_index))
    };
    let lists = Vec::from_iter(views.iter().map(get_groups));
    if let Some((None, committed)) = views.first()
        && lists.iter().all(|(_, it)| Arc::ptr_eq(it, lists[0].1))
    {
        return committed.get_shard_size(shard_index, || measure_shard(&lists));
    }
    measure_shard(&lists)
}
