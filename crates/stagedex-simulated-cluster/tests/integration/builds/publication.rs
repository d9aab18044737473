//! What a build tells the query tier, and how long it waits for it.

use std::collections::BTreeSet;
use std::time::Duration;

use stagedex_build::{BuildRequest, BuildState};
use stagedex_simulated_cluster::create_build_request;

use crate::builds::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

fn list_announcing_builds(cluster: &Fixture) -> Vec<String> {
    let tier = cluster.tier.lock();
    tier.announcements
        .keys()
        .map(|(id, _)| id.to_string())
        .collect()
}

#[test]
fn build_announces_its_shards_and_then_each_final_file_and_commits_once_they_are_loaded() {
    run_scenario(SMALL, async |cluster| {
        cluster.append_fragment(800).await;
        cluster.tier.lock().load_time = SECOND;
        let request = BuildRequest {
            shard_count: Some(2),
            ..create_build_request(&INDEXES)
        };
        let build_id = cluster
            .submit_request(TABLE, &request)
            .await
            .unwrap()
            .build_id;
        cluster.wait_for_stage("train").await;
        let change = cluster
            .tier
            .lock()
            .announcements
            .values()
            .next()
            .cloned()
            .unwrap();
        let segments = change.list_new_segments().into_iter();
        let shapes = segments.map(|s| (s.shard_index, s.fragment_ids.len(), s.files.len()));
        assert!(shapes.eq([(0, 1, 0), (1, 1, 0)].repeat(2)));

        cluster.expect_state(&build_id, BuildState::Committed).await;
        let commit_time = cluster.simulation.now();
        let manifest = cluster.verify_latest().await;
        let last_start_time = cluster.script.list_attempts().last().unwrap().started_at;
        let tier = cluster.tier.lock();
        let files = manifest
            .indexes
            .iter()
            .flat_map(|index| index.iterate_files());
        assert!(
            tier.file_times
                .keys()
                .eq(BTreeSet::from_iter(files.map(|file| &file.path)))
        );
        for &(announced_at, loaded_at) in tier.file_times.values() {
            assert!(announced_at <= last_start_time + SECOND / 10 && loaded_at <= commit_time);
        }
        assert_eq!(tier.commits[&build_id.parse().unwrap()], manifest.version);
        assert!(tier.announcements.is_empty());
    });
}

#[test]
fn only_the_expected_winner_of_racing_builds_announces() {
    run_scenario(SMALL, async |cluster| {
        let first = cluster.submit_default_build().await;
        let second = cluster.submit_default_build().await;
        cluster.wait_for_stage("partition").await;
        assert_eq!(list_announcing_builds(cluster), [first.as_str()]);
        cluster.abort_build(TABLE, &first).await.unwrap();
        cluster.sleep(SECOND / 2).await;
        assert_eq!(list_announcing_builds(cluster), [second.as_str()]);
        cluster.expect_commit(&second).await;
        assert_eq!(cluster.tier.lock().commits.len(), 1);
    });
}

#[test]
fn complete_build_does_not_compete_with_one_that_is_being_loaded() {
    run_scenario(SMALL, async |cluster| {
        cluster.tier.lock().load_time = SECOND * 10;
        let first = cluster.submit_default_build().await;
        let second = cluster.submit_default_build().await;
        cluster.sleep(PAUSE).await;
        assert_eq!(list_announcing_builds(cluster), [first.as_str()]);
        let status = cluster.expect_state(&second, BuildState::Conflict).await;
        assert!(status.stages.iter().all(|stage| stage.end_ms.is_some()));
    });
}

#[test]
fn successor_announces_again_and_waits() {
    run_scenario(SMALL, async |cluster| {
        cluster.tier.lock().load_time = SECOND * 10;
        let build_id = cluster.submit_default_build().await;
        cluster.sleep(PAUSE).await;
        cluster.wait_for_leader().await.node.kill();
        cluster.sleep(SECOND).await;
        assert!(list_announcing_builds(cluster).is_empty());
        cluster.sleep(PAUSE).await;
        assert_eq!(list_announcing_builds(cluster), [build_id.as_str()]);
        assert!(cluster.verify_latest().await.indexes.is_empty());
        cluster.expect_commit(&build_id).await;
    });
}

#[test]
fn rounds_of_one_build_do_not_each_wait_for_max_publish_wait() {
    run_once(0, AUTO_INDEXED, async |cluster| {
        let max_wait = cluster.options.settings.max_publish_wait;
        cluster.tier.lock().load_time = max_wait;
        let (start_time, build_id) = (
            cluster.simulation.now(),
            cluster.submit_default_build().await,
        );
        while cluster.tier.lock().commits.is_empty() {
            cluster.append_fragment(1).await;
            cluster.sleep(SECOND * 10).await;
        }
        assert!((max_wait..max_wait * 3 / 2).contains(&(cluster.simulation.now() - start_time)));
        assert!(is_fully_covered(
            &*cluster.load_committed_manifest(&build_id).await
        ));
    });
}

#[test]
fn auto_index_waits_for_the_query_tier() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        cluster.tier.lock().load_time = PAUSE;
        cluster.append_fragment(10).await;
        cluster.sleep(PAUSE * 2).await;
        assert!(!is_fully_covered(&*cluster.verify_latest().await));
        cluster.sleep(LEASE_TIMEOUT).await;
        assert!(is_fully_covered(&*cluster.verify_latest().await));
    });
}

#[test]
fn derived_file_that_is_lost_before_the_seal_is_recomputed() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        cluster.wait_for_stage("partition").await;
        for path in cluster.find_files("-codes") {
            cluster.simulation.object_store().remove_object(&path);
        }
        let manifest = cluster.load_committed_manifest(&build_id).await;
        assert_eq!(manifest.fragments[0].derived_files.len(), 8);
        assert_eq!(
            cluster.build_shards(&[], None).await.fragments,
            manifest.fragments
        );
    });
}
