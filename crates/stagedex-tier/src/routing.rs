//! Chooses the node that runs a task for each shard.

use std::sync::Arc;
use std::time::Duration;

use crate::backend::Backend;
use crate::node::Node;
use crate::peer::{Health, Peer};
use crate::protocol::{NodeStatus, ShardKey, ShardState};

/// After this many replicas have declined or failed, one reads from the store.
const MAX_WARM_ATTEMPT_COUNT: usize = 4;
/// Smaller differences between latencies are noise.
const MIN_LATENCY: Duration = Duration::from_micros(500);

/// The kinds of attempt, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    /// A node that has loaded the shard. It declines if it is loading a newer version.
    Replica(Health, ShardState),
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
}

impl Attempt {
    pub fn is_forced(&self) -> bool {
        self.route >= Route::Owner
    }

    /// Such a replica reads the rest of the shard from the store.
    pub fn is_partly_loaded(&self) -> bool {
        matches!(self.route, Route::Replica(_, ShardState::PartlyLoaded))
    }

    fn is_same_request(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.peer, &other.peer) && self.is_forced() == other.is_forced()
    }
}

struct Candidate {
    peer: Arc<Peer>,
    health: Health,
    status: Arc<NodeStatus>,
}

impl<B: Backend> Node<B> {
    /// Groups `shards` into as few further attempts as are convenient. Returns `None` if a shard has
    /// no node left to try. The `preferred` nodes answered an earlier step of the query.
    pub fn route_shards(
        &self,
        shards: &[ShardKey],
        earlier_attempts: &[Attempt],
        preferred: &[Arc<Peer>],
    ) -> Option<Vec<(Attempt, Vec<ShardKey>)>> {
        let own_status = self.get_status();
        let mut groups = Vec::<(Attempt, Vec<ShardKey>)>::new();
        let mut candidates = None;
        for shard in shards {
            let attempt = if earlier_attempts.is_empty()
                && own_status.served_shards.get(shard) == Some(&ShardState::Loaded)
            {
                Attempt {
                    peer: self.own_peer.clone(),
                    route: Route::Replica(Health::Responsive, ShardState::Loaded),
                }
            } else {
                let candidates = candidates.get_or_insert_with(|| self.list_candidates());
                let is_preferred = |peer: &Arc<Peer>| {
                    let mut peers = groups.iter().map(|(it, _)| &it.peer).chain(preferred);
                    peers.any(|other| Arc::ptr_eq(other, peer))
                };
                self.choose_attempt(shard, candidates, earlier_attempts, is_preferred)?
            };
            let group = groups.iter_mut().find(|it| it.0.is_same_request(&attempt));
            match group {
                Some((_, shards)) => shards.push(shard.clone()),
                None => groups.push((attempt, vec![shard.clone()])),
            }
        }
        Some(groups)
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        let create_candidate = |peer: Arc<Peer>| {
            Some(Candidate {
                health: Some(peer.get_health()).filter(|&health| health < Health::Down)?,
                status: peer.get_status()?,
                peer,
            })
        };
        let peers = self.peers.list_live_peers().into_iter();
        peers.filter_map(create_candidate).collect()
    }

    fn choose_attempt(
        &self,
        shard: &ShardKey,
        candidates: &[Candidate],
        earlier_attempts: &[Attempt],
        is_preferred: impl Fn(&Arc<Peer>) -> bool,
    ) -> Option<Attempt> {
        let is_new = |new: &Attempt| !earlier_attempts.iter().any(|it| it.is_same_request(new));
        // Among equals, a node's share of the requests is inverse to its latency.
        let get_order = |attempt: &Attempt| {
            let random = (self.environment().generate_random() >> 11) as f64 / (1_u64 << 53) as f64;
            let latency = attempt.peer.get_task_latency() + MIN_LATENCY;
            let order = latency.mul_f64(-(-random).ln_1p());
            // A whole replica comes first even while it is suspect, which lasts only briefly.
            let kind = (attempt.is_partly_loaded(), attempt.route);
            (kind, !is_preferred(&attempt.peer), order)
        };
        let choose = |find_route: &dyn Fn(&Candidate) -> Option<Route>| {
            let attempts = candidates.iter().filter_map(|candidate| {
                let (route, peer) = (find_route(candidate)?, candidate.peer.clone());
                Some(Attempt { peer, route })
            });
            attempts.filter(is_new).min_by_key(get_order)
        };
        let was_forced = earlier_attempts.iter().any(Attempt::is_forced);
        let may_try_replica = !was_forced && earlier_attempts.len() < MAX_WARM_ATTEMPT_COUNT;
        let choose_replica = |candidate: &Candidate| {
            let state = candidate.status.served_shards.get(shard)?;
            may_try_replica.then_some(Route::Replica(candidate.health, *state))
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
            choose(&|candidate| {
                (!was_forced && is_owner(candidate.peer.key)).then_some(Route::Owner)
            })
        };
        let choose_local = || {
            let (peer, route) = (self.own_peer.clone(), Route::Local);
            Some(Attempt { peer, route }).filter(is_new)
        };
        choose(&choose_replica)
            .or_else(choose_owner)
            .or_else(choose_local)
    }
}
