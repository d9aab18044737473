//! The shards that this node holds: its assigned ones, and those that it is handing over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::assignment::Assignment;
use crate::backend::Backend;
use crate::catalog::{TableViews, View, has_rebuilt_index};
use crate::eviction::{EvictionRole, EvictionRoles};
use crate::health::Health;
use crate::load_plan::{Demand, DemandKey};
use crate::loader::{DemandProgress, UNLOAD_DELAY};
use crate::node::MIN_HEALTHY_DURATION;
use crate::peer::Peer;
use crate::protocol::{NodeKey, NodeStatus, ShardKey, ShardState};

/// A shard that lags behind the latest version for less than this stays in the node's status.
const MAX_SERVED_LAG: Duration = Duration::from_millis(200);

/// What this node knows of the tier at one moment.
pub(crate) struct TierView<B: Backend> {
    pub own_key: NodeKey,
    pub is_store_healthy: bool,
    pub assignment: Arc<Assignment>,
    pub tables: BTreeMap<Arc<str>, TableViews<B>>,
    /// Of the nodes that are not down, this one included.
    pub statuses: BTreeMap<NodeKey, Arc<NodeStatus>>,
    pub eviction_roles: EvictionRoles,
}

pub(crate) fn collect_statuses(peers: &[Arc<Peer>]) -> BTreeMap<NodeKey, Arc<NodeStatus>> {
    let peers = peers.iter().filter(|it| it.get_health() < Health::Down);
    let statuses = peers.filter_map(|peer| Some((peer.key, peer.get_status()?)));
    statuses.collect()
}

pub(crate) fn iterate_shards(table: &Arc<str>, shard_count: u32) -> impl Iterator<Item = ShardKey> {
    (0..shard_count).map(move |index| ShardKey {
        table: table.clone(),
        shard_count,
        index,
    })
}

impl<B: Backend> TierView<B> {
    fn is_served_by(&self, shard: &ShardKey, node: &NodeKey) -> bool {
        let status = self.statuses.get(node);
        status.is_some_and(|status| status.has_loaded(shard))
    }

    /// Whether `shard` is served, and an owner is still loading it, waits for the store, or none is up.
    /// An owner without room is not waited for, since that may last.
    fn needs_handover(&self, shard: &ShardKey) -> bool {
        let table = self.assignment.find_table(&shard.table);
        if table.is_some_and(|it| it.find_resharding_to(shard.shard_count).is_some()) {
            return false;
        }
        self.assignment.find_owners(shard).is_some_and(|owners| {
            let live_owners = owners.iter().filter(|it| self.statuses.contains_key(it));
            let has_taken_over = |node| {
                self.is_served_by(shard, node)
                    && !self.statuses[node].interrupted_shards.contains(shard)
            };
            let is_served = live_owners.map(has_taken_over).min();
            !owners.is_empty() && is_served != Some(true)
        })
    }

    /// Returns the columns that queries of any node read, while a rebuild could displace them.
    fn collect_read_columns(&self) -> Option<Arc<BTreeSet<u64>>> {
        let mut announced = self.tables.values().flat_map(|it| it.announced.values());
        let is_rebuilding =
            !self.eviction_roles.is_empty() || announced.any(|it| it.defers_displacement);
        let keys = self.statuses.values().flat_map(|it| &it.read_columns);
        is_rebuilding.then(|| Arc::new(keys.copied().collect()))
    }

    /// Whether the first read of the table has succeeded, or keeps failing on a healthy store.
    pub fn has_read_table(&self, views: &TableViews<B>) -> bool {
        views.is_resolved
            || (self.is_store_healthy && views.follow_duration >= MIN_HEALTHY_DURATION)
    }

    /// Whether this node's share, and what searches need of one replica of every assigned shard, has finished loading.
    pub fn is_ready(&self) -> bool {
        let is_shard_ready = |shard: ShardKey| match self.assignment.find_owners(&shard) {
            Some(owners) if owners.contains(&self.own_key) => {
                self.is_served_by(&shard, &self.own_key)
            }
            Some(owners) if owners.is_empty() => true,
            _ => self
                .statuses
                .values()
                .any(|it| it.served_shards.contains_key(&shard)),
        };
        self.assignment.nodes.contains(&self.own_key)
            && self.assignment.tables.iter().all(|table| {
                let views = self.tables.get(&table.name);
                views
                    .filter(|views| self.has_read_table(views))
                    .is_some_and(|views| {
                        // During a first build, the shards are assigned only for the announcement.
                        let view = views
                            .committed
                            .as_ref()
                            .filter(|it| it.is_needed(table.is_queried));
                        let shard_count = view.map_or(0, |it| it.shard_count);
                        iterate_shards(&table.name, shard_count).all(is_shard_ready)
                    })
            })
    }

    pub fn has_staying_node(&self) -> bool {
        self.statuses.values().any(|status| !status.is_leaving)
    }

    /// Whether nodes that stay serve every assigned shard that this one serves.
    pub fn is_handed_over(&self) -> bool {
        let own_status = self.statuses.get(&self.own_key);
        let own_shards = own_status.iter().flat_map(|it| it.served_shards.keys());
        own_shards
            .filter(|shard| self.assignment.find_owners(shard).is_some())
            .all(|shard| {
                let mut staying = self.statuses.values().filter(|status| !status.is_leaving);
                staying.any(|status| status.has_loaded(shard))
            })
    }
}

/// A shard that has been loaded at some time.
struct HeldShard {
    state: ShardState,
    /// When it began to lag behind the latest version, or that version dropped its layout.
    lag_start_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Ownership {
    held_shards: BTreeMap<ShardKey, HeldShard>,
}

impl Ownership {
    /// Returns what to load, in order of priority: a node keeps what it serves.
    pub fn list_demands<B: Backend>(&self, tier: &TierView<B>) -> Vec<Demand<B::Source>> {
        let is_owned = |shard: &ShardKey| {
            let owners = tier.assignment.find_owners(shard);
            owners.is_some_and(|owners| owners.contains(&tier.own_key))
                || (self.held_shards.contains_key(shard) && tier.needs_handover(shard))
        };
        let (mut demands, read_columns) = (Vec::new(), tier.collect_read_columns());
        let find_role = |shard: &ShardKey| tier.eviction_roles.get(shard).copied();
        for table in &tier.assignment.tables {
            let (views, start) = (tier.tables.get(&table.name), demands.len());
            let is_attached =
                |revision| views.is_some_and(|it| it.attached_revisions.contains(&revision));
            let is_rebuild = |view| views.is_some_and(|it| it.is_rebuild_in_place(view));
            let served = views.and_then(|it| it.committed.as_ref());
            let replaces_index = |view: &View<B>| {
                served.is_some_and(|it| has_rebuilt_index(&view.manifest, &it.manifest))
            };
            let views = views.iter().flat_map(|views| views.iterate_views());
            for (revision, view) in views.filter(|(_, view)| view.is_needed(table.is_queried)) {
                let shards = iterate_shards(&table.name, view.shard_count).filter(is_owned);
                demands.extend(shards.map(|shard| {
                    Demand {
                        groups: view.get_resources(shard.index).clone(),
                        resources: Vec::new(),
                        may_evict_shard: find_role(&shard) == Some(EvictionRole::Evictor)
                            && is_rebuild(view),
                        spares_read_columns: view.defers_displacement
                            || (find_role(&shard).is_some() && replaces_index(view)),
                        read_columns: read_columns.clone(),
                        // The state of an announced layout results from the plan, so it must not
                        // change the plan's priorities.
                        is_served: served.is_some_and(|it| it.shard_count == shard.shard_count)
                            && (self.held_shards.get(&shard))
                                .is_some_and(|it| it.state == ShardState::Loaded),
                        key: DemandKey { shard, revision },
                        is_staged: view.is_staged,
                        // Without queries, a commit need not wait for columns.
                        includes_columns: table.is_queried || revision.is_none(),
                        is_attached: revision.is_some_and(is_attached),
                    }
                }));
            }
            demands[start..].sort_by_key(|it| !self.held_shards.contains_key(&it.key.shard));
        }
        demands
    }

    /// Returns the shards for which other nodes should ask this one.
    pub fn update_served_shards<B: Backend>(
        &mut self,
        tier: &TierView<B>,
        progress: &BTreeMap<DemandKey, DemandProgress>,
        now: Duration,
    ) -> BTreeMap<ShardKey, ShardState> {
        let is_committed = |shard: &ShardKey| {
            let views = tier.tables.get(&shard.table);
            let view = views.and_then(|views| views.committed.as_ref());
            view.is_some_and(|view| view.shard_count == shard.shard_count)
        };
        let mut served_shards = BTreeMap::new();
        for (DemandKey { shard, revision }, progress) in progress {
            let announced = &tier.tables[&shard.table].announced;
            let is_whole =
                revision.is_none_or(|it| !is_committed(shard) && !announced[&it].is_partial);
            if is_whole && progress.loading_count == 0 {
                let state = if progress.is_search_resource_missing {
                    ShardState::PartlyLoaded
                } else {
                    ShardState::Loaded
                };
                served_shards.insert(shard.clone(), state);
                let held = HeldShard {
                    state,
                    lag_start_time: None,
                };
                self.held_shards.insert(shard.clone(), held);
            }
        }
        self.held_shards.retain(|shard, held| {
            if served_shards.contains_key(shard) {
                return true;
            }
            let is_demanded = progress.keys().any(|key| key.shard == *shard);
            // Other nodes may still query the version before a change of layout.
            let max_lag = match (is_demanded, is_committed(shard)) {
                (true, _) => MAX_SERVED_LAG,
                (false, false) => UNLOAD_DELAY,
                (false, true) => Duration::ZERO,
            };
            let is_served = now < *held.lag_start_time.get_or_insert(now) + max_lag;
            if is_served {
                served_shards.insert(shard.clone(), held.state);
            }
            is_served || is_demanded
        });
        // The columns of a table without queries start to load only at its commit, on all owners at once.
        for (key, progress) in progress {
            if key.revision.is_none() && progress.loading_count == progress.loading_column_count {
                served_shards
                    .entry(key.shard.clone())
                    .or_insert(ShardState::LoadingColumns);
            }
        }
        served_shards
    }
}
