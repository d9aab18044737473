//! Chooses the node that runs a task for each shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::admission::LoadReport;
use crate::backend::Backend;
use crate::health::Health;
use crate::hedging::MIN_DELAY;
use crate::node::Node;
use crate::peer::Peer;
use crate::protocol::{NodeStatus, ShardKey, ShardState};

/// After this many replicas have declined or failed, one reads from the store.
const MAX_WARM_ATTEMPT_COUNT: usize = 4;

/// The kinds of attempt, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    /// A node that has loaded the shard. It declines if it is loading a newer version.
    Replica(ShardState),
    /// An owner that may have to read from the store. What it reads serves later queries too.
    Owner,
    /// This node, from the store.
    Local,
}

/// A request that was made, or is about to be.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub peer: Arc<Peer>,
    pub route: Route,
    /// Whether it was made for several shards.
    pub is_grouped: bool,
}

impl Attempt {
    fn new(peer: Arc<Peer>, route: Route) -> Self {
        Self {
            peer,
            route,
            is_grouped: false,
        }
    }

    /// A replica declines several shards together if it lacks one, as during the switch to a rebuild.
    /// Returns such one of `attempts`, to be repeated for each shard before the store is read.
    pub fn find_separable(attempts: &[Self]) -> Option<Self> {
        let is_separable = |it: &&Self| {
            let mut repeats = attempts.iter().filter(|other| other.is_same_request(it));
            repeats.all(|it| it.is_grouped) && !it.is_forced() && !it.peer.is_suspected()
        };
        let grouped = attempts.iter().find(is_separable)?;
        Some(Self::new(grouped.peer.clone(), grouped.route))
    }

    pub fn is_forced(&self) -> bool {
        self.route >= Route::Owner
    }

    /// Such a replica reads the rest of the shard from the store.
    pub fn is_partly_loaded(&self) -> bool {
        matches!(self.route, Route::Replica(ShardState::PartlyLoaded))
    }

    fn is_same_request(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.peer, &other.peer) && self.is_forced() == other.is_forced()
    }
}

#[derive(Clone)]
struct Candidate {
    peer: Arc<Peer>,
    status: Arc<NodeStatus>,
    is_suspected: bool,
    is_healthy: bool,
    is_in_own_zone: bool,
}

/// What the choice among the replicas of a shard depends on.
pub(crate) struct RoutingRequest<'a> {
    /// The estimate of one shard, unless its result is too large to move it for a shorter queue.
    pub cpu_time: Option<Duration>,
    pub earlier_attempts: &'a [Attempt],
    /// The nodes that answered an earlier step of the query.
    pub preferred_peers: &'a [Arc<Peer>],
}

impl<B: Backend> Node<B> {
    /// Groups `shards` into as few further attempts as are convenient. They must be of one table and
    /// shard count. Returns `None` if a shard has no node left to try.
    pub fn route_shards(
        &self,
        shards: &[ShardKey],
        request: &RoutingRequest<'_>,
    ) -> Option<Vec<(Attempt, Vec<ShardKey>)>> {
        let own_status = self.get_status();
        // No other replica can then be worth a message.
        let is_best_replica = request.earlier_attempts.is_empty()
            && own_status.diagnosis.impairments.is_empty()
            && request
                .cpu_time
                .is_none_or(|it| self.admission.report_load().get_wait(it) < MIN_DELAY);
        let mut groups = Vec::<(Attempt, Vec<ShardKey>)>::new();
        let mut replicas = None;
        for (position, shard) in shards.iter().enumerate() {
            let attempt = if is_best_replica
                && own_status.served_shards.get(shard) == Some(&ShardState::Loaded)
            {
                Attempt::new(self.own_peer.clone(), Route::Replica(ShardState::Loaded))
            } else {
                let replicas = replicas.get_or_insert_with(|| self.list_replicas(shards));
                let is_preferred = |peer: &Arc<Peer>| {
                    let mut peers = groups
                        .iter()
                        .map(|(it, _)| &it.peer)
                        .chain(request.preferred_peers);
                    peers.any(|other| Arc::ptr_eq(other, peer))
                };
                self.choose_attempt(shard, &replicas[position], request, is_preferred)?
            };
            let group = groups.iter_mut().find(|it| it.0.is_same_request(&attempt));
            match group {
                Some((attempt, shards)) => {
                    attempt.is_grouped = true;
                    shards.push(shard.clone());
                }
                None => groups.push((attempt, vec![shard.clone()])),
            }
        }
        Some(groups)
    }

    /// Returns the load of `peer`, which may be this node.
    pub fn predict_load(&self, peer: &Arc<Peer>) -> LoadReport {
        if Arc::ptr_eq(peer, &self.own_peer) {
            self.admission.report_load()
        } else {
            peer.predict_load()
        }
    }

    /// Returns how long a task with the estimate `cpu_time` would take on `peer`, with its round trip.
    pub fn predict_latency(&self, peer: &Arc<Peer>, cpu_time: Duration) -> Duration {
        peer.get_round_trip_time() + self.predict_load(peer).predict_latency(cpu_time)
    }

    /// Like [`Self::predict_latency`], with a penalty for a fault that latency does not show.
    fn compute_score(&self, candidate: &Candidate, cpu_time: Duration) -> Duration {
        let latency = self.predict_latency(&candidate.peer, cpu_time);
        if candidate.is_healthy || candidate.status.diagnosis.is_only_slow() {
            return latency;
        }
        2 * latency + cpu_time + MIN_DELAY
    }

    /// With this factor on their scores, nodes are the least with a probability inverse to the cube
    /// of their score. A query waits for its slowest shard, so slow nodes must get few tasks while
    /// fast ones have room. Always choosing the least would send all entry nodes' tasks to one node.
    fn draw_score_factor(&self) -> f64 {
        let random = (self.environment().generate_random() >> 11) as f64 / (1_u64 << 53) as f64;
        (-(-random).ln_1p()).cbrt()
    }

    fn create_candidate(&self, peer: &Arc<Peer>) -> Option<Candidate> {
        Some(Candidate {
            status: peer.get_status().filter(|_| !peer.is_out_of_service())?,
            is_suspected: peer.is_suspected(),
            is_healthy: peer.get_health() == Health::Healthy,
            is_in_own_zone: peer.address.zone == self.own_peer.address.zone,
            peer: peer.clone(),
        })
    }

    /// Returns the nodes that serve each of `shards`, in one pass over the nodes.
    fn list_replicas(&self, shards: &[ShardKey]) -> Vec<Vec<Candidate>> {
        let mut replicas = vec![Vec::new(); shards.len()];
        let positions = BTreeMap::from_iter(shards.iter().map(|it| it.index).zip(0..));
        for peer in self.peers.list_live_peers() {
            let Some(status) = peer.get_status() else {
                continue;
            };
            let mut candidate = None;
            for shard in status.served_shards.keys() {
                if let Some(&position) = positions.get(&shard.index)
                    && shards.get::<usize>(position) == Some(shard)
                {
                    let candidate = candidate.get_or_insert_with(|| self.create_candidate(&peer));
                    replicas[position].extend(candidate.clone());
                }
            }
        }
        replicas
    }

    fn choose_attempt(
        &self,
        shard: &ShardKey,
        replicas: &[Candidate],
        request: &RoutingRequest<'_>,
        is_preferred: impl Fn(&Arc<Peer>) -> bool,
    ) -> Option<Attempt> {
        let earlier_attempts = request.earlier_attempts;
        let is_new = |new: &Attempt| !earlier_attempts.iter().any(|it| it.is_same_request(new));
        let choose = |candidates: &[Candidate],
                      find_route: &dyn Fn(&Candidate) -> Option<Route>| {
            let attempts = candidates.iter().filter_map(|candidate| {
                let (route, peer) = (find_route(candidate)?, candidate.peer.clone());
                Some((candidate, Some(Attempt::new(peer, route)).filter(is_new)?))
            });
            let has_zone_replica = attempts
                .clone()
                .any(|(it, _)| it.is_in_own_zone && it.is_healthy);
            let get_rank = |(candidate, attempt): &(&Candidate, Attempt)| {
                // Most tasks read no column, and would overload the first replica that has them all.
                let route = match attempt.route {
                    Route::Replica(ShardState::LoadingColumns) if earlier_attempts.is_empty() => {
                        Route::Replica(ShardState::Loaded)
                    }
                    route => route,
                };
                let leaves_zone = has_zone_replica && !candidate.is_in_own_zone;
                // A whole replica comes first even while it is suspected, which lasts only briefly.
                (
                    attempt.is_partly_loaded(),
                    candidate.is_suspected,
                    route,
                    leaves_zone,
                )
            };
            let get_score = |it| self.compute_score(it, request.cpu_time.unwrap_or_default());
            let is_in_use = |(it, _): &(&Candidate, _)| {
                Arc::ptr_eq(&it.peer, &self.own_peer) || is_preferred(&it.peer)
            };
            // Chance decides only among the nodes that would get a further message.
            let unused = attempts.clone().filter(|it| !is_in_use(it));
            let best_unused = unused.min_by_key(|it| {
                (
                    get_rank(it),
                    get_score(it.0).mul_f64(self.draw_score_factor()),
                )
            });
            let finalists = attempts.filter(is_in_use).chain(best_unused);
            let best = finalists.min_by_key(|it| {
                // A message costs both nodes CPU time, so similar queues must not exchange their tasks.
                let score = match request.cpu_time {
                    _ if !is_in_use(it) => get_score(it.0) * 3 / 2 + MIN_DELAY,
                    Some(_) => get_score(it.0),
                    None => Duration::ZERO,
                };
                (get_rank(it), score)
            });
            best.map(|(_, attempt)| attempt)
        };
        let was_forced = earlier_attempts.iter().any(Attempt::is_forced);
        let may_try_replica = !was_forced && earlier_attempts.len() < MAX_WARM_ATTEMPT_COUNT;
        let choose_replica = |candidate: &Candidate| {
            let state = candidate.status.served_shards.get(shard)?;
            may_try_replica.then_some(Route::Replica(*state))
        };
        let choose_owner = || {
            let assignment = self.get_assignment();
            let owners = assignment.find_owners(shard);
            // A node without the store may still serve a version whose layout the others have dropped.
            let is_stale = || {
                self.catalog
                    .find_table(&shard.table)
                    .is_some_and(|it| it.is_stale())
            };
            let is_owner = |key| match owners {
                Some(owners) => owners.contains(&key),
                None => key != self.own_peer.key && is_stale(),
            };
            let peers = self.peers.list_live_peers();
            let candidates =
                Vec::from_iter(peers.iter().filter_map(|it| self.create_candidate(it)));
            choose(&candidates, &|candidate| {
                (!was_forced && is_owner(candidate.peer.key)).then_some(Route::Owner)
            })
        };
        let choose_local = || {
            let (peer, route) = (self.own_peer.clone(), Route::Local);
            Some(Attempt::new(peer, route)).filter(is_new)
        };
        choose(replicas, &choose_replica)
            .or_else(choose_owner)
            .or_else(choose_local)
    }
}
