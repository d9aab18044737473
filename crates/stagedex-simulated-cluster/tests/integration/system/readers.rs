//! Queries of every consistency level, some of which take longer than `pin_ttl`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_simulated_cluster::{check_indexes, read_rows};
use stagedex_table::{ReadTarget, VersionId, VersionLease};

use crate::system::world::{Client, MINUTE, SECOND, TABLE, World};

/// Runs two query nodes that suffer faults, and one that only the faults of others can affect.
pub async fn run_readers(world: &Arc<World>) {
    let healthy_client = Client::new(world.simulation.test_node());
    let mut queries = Vec::new();
    while world.wait_for_next_step(SECOND * 8).await {
        let client = match world.simulation.draw_range(3..=5) {
            5 => healthy_client.clone(),
            slot => world.get_client(slot),
        };
        let query = Query::new(world.clone(), client.clone());
        queries.push(client.node.spawn(query.run()));
    }
    join_all(queries).await;
}

struct Query {
    world: Arc<World>,
    client: Client,
    target: ReadTarget,
    start_time: Duration,
    latest_at_start: Option<VersionId>,
}

impl Query {
    fn new(world: Arc<World>, client: Client) -> Self {
        let simulation = &world.simulation;
        let latest_at_start = world.model.lock().head.latest.map(|record| record.id);
        let number = latest_at_start.map_or(1, |latest| latest.number);
        let target = match simulation.draw_range(0..4) {
            0 => ReadTarget::Bounded,
            1 => ReadTarget::Strong,
            2 => ReadTarget::MinVersion(number),
            _ => ReadTarget::Exact(simulation.draw_range(1..=number)),
        };
        let start_time = simulation.now();
        Self {
            world,
            client,
            target,
            start_time,
            latest_at_start,
        }
    }

    fn is_healthy(&self) -> bool {
        self.client.node.id() == self.world.simulation.test_node().id()
    }

    async fn run(self) {
        let resolution = self
            .client
            .reader
            .resolve_version(TABLE, self.target, SECOND * 30);
        let lease = match resolution.await {
            Ok(lease) => lease,
            Err(error) => return self.check_refusal(&error),
        };
        let (simulation, id) = (&self.world.simulation, lease.record().id);
        self.world.model.lock().protect_version(id, self.start_time);
        match self.target {
            ReadTarget::Exact(number) => assert_eq!(id.number, number),
            ReadTarget::MinVersion(number) => assert!(id.number >= number),
            ReadTarget::Strong => assert!(
                Some(id) >= self.latest_at_start,
                "promise 2: {id:?} is stale"
            ),
            ReadTarget::Bounded if lease.staleness() > SECOND => {
                simulation.add_mark("stale version served in an outage")
            }
            ReadTarget::Bounded => {}
        }
        let Err(error) = lease.protect(self.read_version(&lease)).await else {
            let is_slow = simulation.now() - self.start_time > MINUTE * 15;
            return simulation.add_mark(if is_slow {
                "slow query answered"
            } else {
                "query answered"
            });
        };
        assert!(!self.is_healthy(), "promise 5: {error}");
        if !error.is_retryable() {
            assert_eq!(error.kind, ErrorKind::Expired, "promise 4: {error}");
            assert!(
                !self.world.model.lock().head.is_retained(id.serial()),
                "{error}"
            );
            simulation.add_mark("version expired under a paused query");
        }
    }

    async fn read_version(&self, lease: &VersionLease) -> Result<()> {
        let (simulation, node) = (&self.world.simulation, &self.client.node);
        if simulation.draw_bool(0.2) {
            let duration = simulation.draw_range(SECOND..MINUTE * 30);
            if !self.is_healthy() && !self.world.is_healed() && duration > MINUTE * 22 {
                node.pause_for(duration);
            }
            simulation.sleep(duration).await;
        }
        let (store, manifest) = (node.store(), lease.manifest());
        let rows = read_rows(&store, manifest).await?;
        check_indexes(&store, manifest).await?;
        let model = self.world.model.lock();
        let expected = &model.versions[manifest.version.serial() as usize].content;
        assert_eq!(rows, expected.rows, "promise 3");
        let builds = manifest.indexes.iter().map(|index| &index.build_id);
        assert!(builds.eq(expected.indexes.values()), "promise 1");
        Ok(())
    }

    fn check_refusal(&self, error: &Error) {
        let model = self.world.model.lock();
        let was_absent = model.created_at.is_none_or(|time| time >= self.start_time);
        let is_justified = match (&error.kind, self.target) {
            (ErrorKind::NotFound | ErrorKind::Expired | ErrorKind::Unavailable, _)
                if was_absent =>
            {
                true
            }
            (ErrorKind::Expired, ReadTarget::Exact(number)) => {
                self.world
                    .simulation
                    .add_mark("read of an expired version refused");
                let id = VersionId {
                    number,
                    ..self.latest_at_start.unwrap()
                };
                model.versions[id.serial() as usize].expired_at.is_some()
            }
            (ErrorKind::Unavailable, _) => !self.is_healthy(),
            _ => false,
        };
        assert!(
            is_justified,
            "promise 5: a {:?} read failed: {error}",
            self.target
        );
    }
}
