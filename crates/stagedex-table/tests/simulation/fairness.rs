//! Pins, small writes and large writes each get swaps.

use std::time::Duration;

use futures::future::{join, join_all};
use stagedex_simulation::{Fault, StoreFaults};
use stagedex_table::*;

use crate::cluster::*;

impl Cluster {
    /// Commits an upsert whose every evaluation takes `duration`, as a group if it has a `group_key`.
    /// Returns how long that took.
    async fn run_upsert(&self, duration: Duration, group_key: Option<&str>) -> Duration {
        let start_time = self.simulation.now();
        let transaction = match group_key {
            Some(key) => self.open_group(&[key]).await.open.unwrap().transaction,
            None => self.open_transaction(Operation::Upsert).await,
        };
        let mut version = transaction.base.unwrap();
        loop {
            self.simulation.sleep(duration).await;
            let mut request = self.evaluate_upsert(transaction.id, &version).await;
            let response = match group_key {
                Some(key) => {
                    request.writes = self.create_writes(&[key]);
                    request.writes[0].operation = Operation::Upsert;
                    self.commit_group(request, None).await.commit.unwrap()
                }
                None => self.client.commit(TABLE, request).await.unwrap(),
            };
            match response {
                CommitResponse::Stale { latest } | CommitResponse::StaleSegments { latest } => {
                    version = latest;
                }
                CommitResponse::Closed(outcome) => {
                    outcome.to_result().unwrap();
                    return self.simulation.now() - start_time;
                }
            }
            assert!(self.simulation.now() - start_time < MINUTE * 5);
        }
    }
}

#[test]
fn appends_commit_while_many_nodes_pin_old_versions() {
    run_scenario(async |cluster| {
        for _ in 0..400 {
            cluster.append_rows(1).await;
        }
        let latency = Duration::from_millis(20)..=Duration::from_millis(30);
        cluster.simulation.object_store().set_faults(StoreFaults {
            latency,
            ..StoreFaults::default()
        });
        let (simulation, end_time) = (&cluster.simulation, cluster.simulation.now() + SECOND * 10);
        let pin_versions = async |node_index: u64| {
            let (_, reader) = cluster.start_reader();
            reader.set_leader(cluster.client.clone());
            for number in (2 + node_index..400).step_by(16) {
                let lease = reader.resolve_version(TABLE, ReadTarget::Exact(number), SECOND * 3);
                lease.await.unwrap();
            }
        };
        let append_rows = async {
            while simulation.now() < end_time {
                let start_time = simulation.now();
                cluster.append_rows(1).await;
                let duration = simulation.now() - start_time;
                assert!(duration < SECOND * 2, "an append took {duration:?}");
            }
        };
        join(join_all((0..16).map(pin_versions)), append_rows).await;
    });
}

#[test]
fn queries_with_short_timeouts_pin_while_the_leader_is_paused() {
    run_scenario(async |cluster| {
        for _ in 0..10 {
            cluster.append_rows(1).await;
        }
        cluster.get_coordinator().node.pause();
        let (_, reader) = cluster.start_reader();
        reader.set_leader(cluster.client.clone());
        for number in 2..10 {
            let lease = reader.resolve_version(TABLE, ReadTarget::Exact(number), SECOND / 2);
            lease.await.unwrap();
        }
        cluster.get_coordinator().node.resume();
    });
}

#[test]
fn repeats_of_a_query_share_their_wait_for_a_leader_without_the_store() {
    run_scenario(async |cluster| {
        for _ in 0..10 {
            cluster.append_rows(1).await;
        }
        let (store, leader_id) = (
            cluster.simulation.object_store(),
            cluster.get_coordinator().node.id(),
        );
        let _rule = store.add_persistent_rule(Fault::DropRequest, move |it| it.node == leader_id);
        let (_, reader) = cluster.start_reader();
        reader.set_leader(cluster.client.clone());
        for number in 2..10 {
            let start_time = cluster.simulation.now();
            let lease = || reader.resolve_version(TABLE, ReadTarget::Exact(number), SECOND);
            while lease().await.is_err() {
                assert!(cluster.simulation.now() - start_time < SECOND * 5);
            }
        }
    });
}

/// GCS allows one swap a second, so the last of these upserts waits for over a minute.
#[test]
fn large_upserts_and_groups_take_turns_at_slow_swaps() {
    const EVALUATION: Duration = Duration::from_millis(300);
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let store = cluster.simulation.object_store();
        let _rule = store.add_persistent_rule(Fault::Delay(SECOND), is_head_swap);
        let run_large_upserts = async |_| {
            for _ in 0..2 {
                let duration = cluster.run_upsert(EVALUATION, None).await;
                assert!(duration < MINUTE * 4, "an upsert took {duration:?}");
            }
        };
        let run_groups = async {
            for index in 0..20 {
                let duration = cluster
                    .run_upsert(EVALUATION, Some(&index.to_string()))
                    .await;
                assert!(duration < SECOND * 10, "a group took {duration:?}");
            }
        };
        join(join_all((0..48).map(run_large_upserts)), run_groups).await;
    });
}

#[test]
fn upsert_whose_rebase_takes_a_minute_commits_under_steady_appends() {
    run_scenario(async |cluster| {
        let append_rows = async {
            loop {
                cluster.append_rows(1).await;
                cluster.simulation.sleep(SECOND * 5).await;
            }
        };
        tokio::select! {
            biased;
            duration = cluster.run_upsert(MINUTE, None) => assert!(duration < MINUTE * 4),
            () = append_rows => {}
        }
    });
}
